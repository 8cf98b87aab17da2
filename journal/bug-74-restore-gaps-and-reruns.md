# Bug 74: `restore --prefix` stopped at lost numbers, and passed over its own unfinished work

**How it showed.** A stream that had been through a salvage could not be restored past its lost numbers, and `--overwrite` had deleted the live one by
then. And a restore that was killed, and run again after a newer backup, exited with 0 and half of a stream.

**The cause.** No op could leave a gap, and the deletion came after only the first append had been read. Nothing recorded which backup a restore used.

**The fix.** `Op::Skip` logs that numbers are lost. They answer 410 from memory, and a checkpoint writes them as a salvage would. A fork whose source
is gone is restored in the same way. All of a stream is read before a live one is deleted for it.

A restore keeps its backup's time in a stream until it has ended without failures, and refuses another backup meanwhile. Marking each unfinished
stream would not do, since the streams that the first run never reached are simply missing from the newer backup. Going on from the noted backup without
being asked was not built: weeks later, that would overwrite streams with old records.

**The tests** are `salvaged_streams_are_brought_back_with_their_lost_numbers`, `a_live_stream_is_not_deleted_unless_all_of_its_backup_can_be_read` and
`a_restore_from_a_later_backup_does_not_pass_over_an_unfinished_one`.

**The cost.** WAL objects are at version 7. `--overwrite` reads each stream that it replaces twice. A token that may write neither note is only told
which `--at` to give a second run. A restore that is killed after a deletion still leaves that stream short until it is run again.
