# Bug 303: a restore leaves out a stream that no erasure has deleted

**How it showed.** The review of `72a49042` found it. A stream was created and backed up between the steps of an erasure by IDs, which spared it. A later restore called it `erased`.

**The cause.** The erasure [logs a mark of its whole prefix](bug-271-late-erasure-hides-newer-streams.md), which covers every earlier backup.

**It is open, and no fix has been tried.** Marks of the deleted streams alone would miss those that were deleted before the erasure. The record needs either the time of the plan, or marks of the streams that it spares.
Release 0.2.0 would pass over marks of a new kind, so neither needs a new format.

**The test** is `a_stream_that_an_erasure_by_ids_has_spared_is_restored`, which is expected to fail.
