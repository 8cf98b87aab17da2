# Bug 270: an erasure misses the forks that a killed restore has just written

A restore linked a fork to its ancestors' names [only after its first append](bug-225-second-run-undid-an-erasure.md), since the link needed the new stream's ID.
On a real node, a restore of 300 forks was killed as soon as one of them existed. An erasure of their sources then succeeded, and left all 300 readable.
The next run reported all 300 as `erased`, and passed over them. So they were never linked, and a second erasure missed them too.

| What the next run could do | |
|---|---|
| Delete its earlier copies of erased streams | All restores of one backup without `--overwrite` have the same producers. So it would also delete what `--include-erased` has brought back, with every append since. |
| Fail | The same case would fail for good. |
| **Link them, and skip them with a warning** | Built. It deletes nothing, and a repeat of the erasure finds them. It costs a look-up for each erased stream. |

That run no longer needs to link them, but it still warns.

## No record before the link

A fork's first append now has no records. The restore links the empty stream, looks at the erasure log, and only then fills it. If an erasure has deleted the stream meanwhile, the next append creates nothing.
The test is `an_erasure_leaves_no_record_of_a_fork_after_whichever_call_its_restore_was_killed`.

It costs one more append for each fork. `--overwrite` now replaces a small fork in two steps, as it does a large stream. A fork's producer has a new name, so a copy that release 0.1.0 has begun counts as somebody else's stream.

## The link before the stream

An erasure still missed the empty stream, and any stream that a run wrote during the erasure and just before its kill. Two changes close both:

- **A link names [the copy of an original](../../crates/core/src/stream/fork/copy_id.rs),** which the copy's head knows by its tag. So it needs no new ID, and is made first.
  Each attempt has a link of its own. With one for each original, two copies under different names would have shared one.
- **An import is conditional on a look-up,** and the restore reads the erasure log between the two. An erasure logs, and then fences the name, [the prefix](bug-290-late-first-record.md) or the link's free name.
  A prefix's fence also refuses a replacement, and an erasure by name looks again if its stream was replaced.

That costs one look-up for each stream, and saves three calls for each fork. The tests are `an_erasure_deletes_the_fork_that_a_killed_restore_has_just_written`, and the two that begin with `an_erasure_holds`.

One window stays, and holds no record. While an unrelated stream has a fork's name, a check can drop the link without a fence. `--overwrite` then replaces that stream by an empty one, and links it again before any record. A kill just then leaves it empty.

| Other ways that were weighed | What each leaves |
|---|---|
| Every stream begins empty, as a fork does | No record escapes, but empty streams still do. It doubles the appends of a restore of small streams, and `--overwrite` no longer replaces one at once. |
| The empty fork has a short TTL until it is linked | Its name stays for that long, and a restore that stalls loses the stream. |
| The copy is made as a real fork of an empty, linked placeholder | Nothing, but a fork can neither begin at a later number nor have an import's producer and offsets. |
| Owners refuse an import that has seen less of the erasure log than an erasure's listing has told them of | The empty forks. It needs a new term in batch calls, which must outlast a failover. |
