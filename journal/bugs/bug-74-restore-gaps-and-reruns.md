# Bug 74: `restore --prefix` stopped at lost numbers, and passed over its own unfinished work

Found in the review of `070fa5e` that listed bugs 1 to 78.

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

**Attempts to break it.** The original scripts find no harm, and the test of the note fails at `070fa5e`. `Op::Skip` needs the right to trim, and ends
within half of the numbers. A tail and a feed cross skipped numbers rightly. A review found six faults, each with a test that failed before its fix:

| What happened | Fix |
|---|---|
| While the skip was in memory, a fork that was read by time silently lacked the source's records after it. | A read that reaches the skip without a record is told of the loss, and gets no empty chunk. |
| A fork from among the skipped numbers was told to go on beyond its own tail. | The lost numbers end where the read does. |
| A read by time was not told of skipped numbers that a stream began with. | The skip's time is compared, as in the runs. |
| A token that may not delete left a note that stopped its next restore. | It voids the note with a last record. |
| An admin's restore passed over the note of another token. | A restore reads both notes, and restores neither from a backup. |
| A run with a wider or narrower prefix passed over the note. A review pointed this out. | A restore reads the notes of all wider prefixes, and lists its own for narrower ones. That costs a listing of the live streams under it. |

The tests are in `crates/node/tests/cluster/skipped_numbers.rs` and `testing/e2e/tests/security/restore.rs`.
