# Bug 303: a restore left out a stream that no erasure had deleted

**How it showed.** The review of `72a49042` found it. A stream was created and backed up between the steps of an erasure by IDs, which spared it. A later restore called it `erased`.

**The cause.** The erasure [logs a mark of its whole prefix](bug-271-late-erasure-hides-newer-streams.md), which covers every earlier backup.

**The fix.** After its last record, the request lists what is left in its scope, and logs a mark for each stream that it has spared. Marks of the deleted streams alone would miss those that were deleted before the erasure.

Such a mark exempts the stream only from that request's records, which all begin with one mark of their own. If it applied to every earlier record, it could land just after another erasure had deleted the stream, and undo that one.

**The cost.** One more listing for the first page of an erasure, and one more append if it has spared a stream. Release 0.2.0 passes over the new marks.

**What stays.** Streams that somebody has asked to erase are left out even if that erasure failed, or had to keep a fork. So is a stream that is created while `POST /v1/erase?stream=` is running, in a backup from those seconds.

**The test** is `a_stream_that_an_erasure_by_ids_has_spared_is_restored`. The review's script `restore_calls_a_stream_erased_that_never_was.py` finds no harm.
