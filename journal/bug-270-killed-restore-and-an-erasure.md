# Bug 270: an erasure misses the forks that a killed restore has just written

A restore links a fork to its ancestors' names [only after its first append](bug-225-second-run-undid-an-erasure.md), since the link needs the new stream's ID.
On a real node, a restore of 300 forks was killed as soon as one of them existed. An erasure of their sources then succeeded, and left all 300 readable.
The next run reported all 300 as `erased`, and passed over them. So they were never linked, and a second erasure missed them too.

| What the next run could do | |
|---|---|
| Delete its earlier copies of erased streams | All restores of one backup without `--overwrite` have the same producers. So it would also delete what `--include-erased` has brought back, with every append since. |
| Fail | The same case would fail for good. |
| **Link them, and skip them with a warning** | Built. It deletes nothing, and a repeat of the erasure finds them. It costs a look-up for each erased stream. |

The test is `the_run_after_a_killed_one_names_the_fork_that_an_erasure_has_missed_and_links_it`.

## What is left

The erasure that comes between the two runs still misses those copies, and must be repeated. A whole fix would have the owner make the links before it creates the stream, as it does for a real fork.
`an_erasure_deletes_the_fork_that_a_killed_restore_has_just_written` shows it.
