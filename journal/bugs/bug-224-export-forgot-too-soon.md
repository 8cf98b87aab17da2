# Bug 224: an export that nothing had interrupted wrote records twice

**How it showed.** Found by a trial, with no fault, in two ways. After an export of 50 s under load, the next repeated 32 to 546 records. After 200 moves of one shard, it repeated up to 149. None was missed.

**The cause.** For the next export, one remembered only the streams that had changed within 10 s of its latest record. But a feed can go back much further:
a position joins its segments beyond 16 to the weakest, and a run remembers only 32 epochs.

**The fix.** An export remembers the million streams that changed last, however long ago. The 10 s are gone, and the file's format is the same.

**The test** is `a_later_export_drops_a_repeat_however_far_back_its_feed_goes`, which fails without the fix.

**The cost.** `_export.json` is written after each file, and grows to 69 MB with a million streams. An export that finds nothing new then takes 0.9 s and 313 MB of memory.
If more than those streams change within 10 s, it now remembers fewer of them.

## The second fix: forget nothing

A million was too few: an hourly export of 2 million active streams wrote records twice with no fault at all.

The cache is gone. Every stream's end is a row in SQLite, `_export.db`, and so is the position, so that one transaction commits both.
Keeping the position in `_export.json` would have needed an undo log for the rows. That file is migrated and deleted.
`a_later_export_drops_a_repeat_however_many_streams_have_changed_since` now passes.

The same rows fix the export's part of [bug 208](bug-208-positions-in-a-copied-folder.md). A record under an exported number that is newer than the
stream's last exported record is no repeat, so the export fails instead of dropping it: `a_newer_record_under_an_exported_number_fails_the_export`.

**The cost.** A row for each stream that was ever exported, and up to 256 MiB of page cache. Rows of deleted streams stay, since a feed may still repeat their records.

**An independent check.** Two folders that 0.1.0 had begun, one in each format, went on through 1,300 kills under load, and held each of 64,100 records once.
A folder that had lost `_export.db` got every record a second time, as it would from a job that keeps only `_export.json` between runs. An export now refuses a folder that has files and no state. 0.1.0 still does that to a migrated folder.
