# Bug 122: an earlier run of an overwrite deleted what a later run had restored

**How it showed.** Found by a trial, in two ways. A run's deletions were held up in a connection, and arrived after the next run had succeeded. And a run was suspended
while it read the backup, and went on after the next had succeeded. Both times the restored streams were deleted, with what clients had appended.

**The cause.** The deletion named no stream. The fix of [bug 120](bug-120-resent-deletions.md) covers only the first way, since a client looks a stream up just before it deletes it.

**The fix.** A run looks the live stream up *before* the import that shows it to be somebody else's, and makes the replacement conditional on that look-up. If the replacement
is done, that stream has had the name all along, so it is the one that refused the import. A first run also keeps to [its own survey](bug-92-second-overwrite.md), so it spares what
was created while it was held up. At its end, a run leaves a note alone that a later restore has taken over. The Rust client pins an `Op::Skip` as it does a trim.

**The test** is `a_run_that_is_held_up_at_any_call_deletes_nothing_that_a_later_run_has_restored`. No test covers the survey of a first run, the note or the skip.

**The cost.** An overwrite makes one more call for each stream, and another for each that it replaces. A stream that is unavailable throughout the survey is reported as skipped.

**Attempts to break it.** A trial's scenarios with a stalled connection and a suspended run lose nothing now. Five overwrites of 250 streams, with nodes killed, paused or stopped and with overlapping runs, all ended equal to the backup.

But a trial saw that a killed run's late replacement could arrive between the next run's import and its inspection. That run then took the half-restored copy for a stream that had been created
since. It reported it as skipped, exited with 0, and released its hold on the backup. Now it tries the import once more before it skips a stream, which costs one call for each that it skips.
The test is `a_run_finishes_the_copy_that_a_late_replacement_of_a_killed_run_has_begun`.
