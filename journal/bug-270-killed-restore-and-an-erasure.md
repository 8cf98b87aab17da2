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

## No record before the link

A fork's first append now has no records. The restore links the empty stream, looks at the erasure log, and only then fills it. If an erasure has deleted the stream meanwhile, the next append creates nothing.
The test is `an_erasure_leaves_no_record_of_a_fork_after_whichever_call_its_restore_was_killed`.

It costs one more append for each fork. `--overwrite` now replaces a small fork in two steps, as it does a large stream. A fork's producer has a new name, so a copy that release 0.1.0 has begun counts as somebody else's stream.

## What is left

The erasure between two runs still misses the empty stream, and must be repeated. `an_erasure_deletes_the_fork_that_a_killed_restore_has_just_written` shows it.
The next run leaves that stream empty, unless an `--overwrite` finishes it from a local copy. A run that writes during an erasure, and is killed before its next look at the log, can still leave records.

A whole fix would make the links before the stream, as for a real fork. That needs three things which were not built:

- An import gets its ID only when a node submits it, so the ancestors must travel with the import.
- A stand-in checks its first reference as soon as it is soft-deleted, which would abort the creation that the reference is for.
- That check fences nothing while another stream has the name, so a replacement could follow the removal of its link.

| Other ways that were weighed | What each leaves |
|---|---|
| Every stream begins empty, as a fork does | No record escapes, but empty streams still do. It doubles the appends of a restore of small streams, and `--overwrite` no longer replaces one at once. |
| The empty fork has a short TTL until it is linked | Its name stays for that long, and a restore that stalls loses the stream. |
| The copy is made as a real fork of an empty, linked placeholder | Nothing, but a fork can neither begin at a later number nor have an import's producer and offsets. |
| Owners refuse an import that has seen less of the erasure log than an erasure's listing has told them of | The empty forks. It needs a new term in batch calls, which must outlast a failover. |
