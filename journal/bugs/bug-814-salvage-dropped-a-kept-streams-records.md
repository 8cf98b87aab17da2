# Bug 814: a salvage dropped a kept stream's sound records

**Found by** a tester of the tools, before the release of [bug 623's fix](bug-623-resume-without-a-loss-ended-the-undo.md). A stream was deleted and its name used again in one run, which was then lost.
After `accept-loss`, `undelete` gave a stream that answered 500, and broke exports and restores.

**The cause.** A later row's whole head brought the list of kept streams back. But the scan looked for kept streams only if a row's own head had such a list, so it took their extents for a replaced stream's.

**The fix.** The scan goes by the sum too. It costs nothing.

The same tester found that a salvage logged no records that a kept stream had lost. It now does, with the stream's ID.

**The tests** are `a_salvage_spares_the_records_of_a_kept_stream_whose_deletion_is_lost`, which failed without the fix, and `a_kept_stream_whose_every_record_is_lost_comes_back_and_says_so`, which was written for a wrong guess at the cause.
No test reads the log's line, but the tester's script did.
