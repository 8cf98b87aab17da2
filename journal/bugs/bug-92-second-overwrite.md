# Bug 92: a second run of `restore --prefix --overwrite` deleted acknowledged appends

**How it showed.** Found by a trial. One run restored 19 streams and failed on one, and clients went on appending to the 19. The second run, which the
command had asked for, deleted and restored all of them again, and exited with 0.

**The cause.** The fix of [bug 19](bug-19-prefix-restore.md) replaced every restored stream that had changed since. It could not tell the same restore, run again,
from a new one.

**The fix.** An `--overwrite` draws an ID, which goes into its note and its producers' IDs. A run that finds the note goes on under that ID, and so leaves alone
what earlier runs have completed. Once the note is gone, the next `--overwrite` replaces everything. The comparison of streams is deleted.

**The tests** are `a_second_run_of_an_overwrite_keeps_what_was_appended_to_the_streams_of_the_first`, which failed before, and
`a_live_stream_is_replaced_only_on_request_even_if_it_is_empty`.

**The cost.** A new `--overwrite` also replaces a stream that is still as it was restored, and a later run without the flag reports such a stream as skipped.
A token that may leave no note begins a new restore each time, and is told so.

**Attempts to break it.** A trial ran a restore without `--overwrite`, which skipped one stream and advised the flag. The run with it replaced the 19 others too, and what had been
appended to them. Now a run goes on under the note's ID even if that is none, and a run that has skipped streams keeps its note, marked so that it stands in the way of no other
backup. The test is `an_overwrite_after_a_run_without_it_replaces_only_what_that_had_skipped`, which fails without the fix. The trial's script finds no harm.
The cost is that such an `--overwrite`, however much later, leaves what the first run had restored. It says so, and the next one replaces that too.

The trial also appended to, closed, trimmed or forked 40 streams of eight shapes between runs. Two more runs changed none of them, and a new restore replaced all.

**A later attempt by a trial.** Eight random sequences of plain and `--overwrite` runs, with 16 kills and 244 appends between them, lost and doubled nothing.
But if a backup was taken before the `--overwrite` that a plain run advises, that was a new restore, and deleted 19 of 19 later appends. The advice now has
`--at`: `the_overwrite_that_a_restore_advises_keeps_later_appends_despite_a_new_backup`. The changed test of an unfinished restore was judged as strict as
before.

## A stream that was created again between two runs

Found by a trial. The second run replaced such a stream. Only a stream's own memory of the producer said that it was restored, and its deletion took that away.

**The fix.** Before its first write, a restore looks up the live streams that have the names in the backup, and adds [a version vector](../../crates/recovery/src/restore_streams/survey.rs)
of their IDs to its note. A later run deletes only streams that every such survey includes, and reports the others as skipped. That also spares a stream which was created
since under a name that no run had reached. A list of the finished streams would have grown with the restore.

**The test** is `a_second_run_of_an_overwrite_keeps_a_stream_that_was_created_again_since_the_first`, which fails without the fix. It replaces an expected failure of that name,
which ran without the command's note, and adds a narrower prefix, a wider one and a first run without the flag.

**The cost.** A first run reads the backup's heads twice, and inspects each name once. A later run inspects a stream before it deletes it.

## A run without `--overwrite` in between

Found by a trial. Such a run took a note of skipped streams for over, and wrote its own on top. The advised `--overwrite` was then a new restore, and deleted 19 of 19 later appends.

Now every run from the same backup goes on with that restore, and a run finds its own backup's entry below those of other backups.
The test is `no_run_without_overwrite_makes_a_restore_forget_what_it_has_restored`, which fails without the fix. The cost is that a run reads the whole note.

## A wider run in between

Found in a review of that fix. A run without `--overwrite` and with a wider prefix deleted the narrower note, and its own does not count for a narrower prefix. So the `--overwrite` that the first run
had advised was a new restore. A run that skips streams now keeps the narrower notes. The test is `a_wider_run_without_overwrite_makes_no_restore_forget_what_it_has_restored`.

**Attempts to break the latest fix.** A trial's 25 random sequences, with 64 plain runs in between (wider, narrower, from later backups) and a stream that was created again, lost no append. A review judged the test that replaced the expected failure to be stricter.
