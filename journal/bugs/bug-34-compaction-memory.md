# Bug 34: a compaction could hold gigabytes of one stream

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** A stream with a retention got a large append, a fork, a trim and a small append, once for each checkpoint. Every compaction of its shard then
held all of those records, far beyond `--memory`, at each owner in turn.

**The cause.** Only the newest two cohorts counted towards a stream object, so records that forks keep from before the first never left the tables. And each block
stayed decompressed for as long as its stream was being copied.

**The fix.** The records of any cohort leave the tables once they are worth an object, and so do those before the first. Each input table keeps only its last small
block decompressed. Two lists that grew with the data are bounded too:

- A compaction listed up to a million expired streams and as many fork references, which with long names is over a gigabyte. Now it only notes that there
  are some, and its output's directory is read again, a page at a time, as the checks are made.
- It lists no more retired objects than a table would hold. If there are more, the shard is swept at once.

**Its cost.** A compaction that finds something expired reads its own directory once more, usually from the cache.

**The tests** are `records_that_only_forks_keep_leave_the_runs_although_their_stream_has_a_retention` in `crates/node/tests/cluster/spills.rs`,
`a_table_keeps_only_one_small_block_decompressed` in `crates/storage/src/lsm/scan/source.rs`, and those on retired objects and expired streams in `crates/storage/tests/compaction.rs`.
The fixture of that file was split into steps. A review found that it builds the same two runs as before, and that no assertion has changed.

## One stream's extents

**How it showed.** After that fix, all of a stream's extents were still in memory together, in a few copies, and went into one table. There is one for each MiB, so by
arithmetic a stream of a terabyte took some hundreds of MB.

**The fix.** A scan gives a stream's extents a page at a time, to compactions, salvages and sweeps alike. A compaction cuts them into
[portions](../../crates/storage/src/lsm/compaction/portion.rs), of 8,192 by default and 256 at `--memory 256MiB`, and trims and spills each by itself. The first stays with the head. The
others are rows of a new kind, which fill further tables, and a read finds its table by their keys. A stream with less than two portions is written as before.

One portion cannot tell whether another still needs an object. So a compaction of such a stream deletes no object itself, and has the shard swept.

**Its cost.** Tables have version 7. A long stream ends a table early, and a compaction that trims it or joins its objects is followed by a sweep. Small objects are not
joined across the end of a portion. A table of version 6 still has all of a stream's extents read at once, until it has been compacted. `freshet verify` and a backup, which
have no `--memory`, still list them all.

**The tests** are `a_compactions_table_keeps_its_size_however_many_extents_one_stream_has`, which failed before, and `a_salvage_loses_only_the_records_of_a_long_streams_lost_table` beside it.
`a_stream_whose_extents_fill_many_tables_is_read_forked_trimmed_and_deleted` reads such a stream from every record and every time.

**Its author's checks.** With portions of one extent, 400 seeds of the simulation kept every promise. On real processes at 256 MiB, a stream of 2,000 objects that the previous release had written
was extended, trimmed twice and read back, and just the trimmed objects were deleted. The original scenario did no harm.

**Attempts to break it.** A trial took streams of 400 to 2,000 large records from the previous release, at 16 to 256 MiB, through forks, trims, kills, purges, `verify`, backups, prunes,
restores, rebuilds and a salvage. Three fuzz runs added 82,000 appends with kills, moves, splits and damage. Nothing was wrong. The default portion of 8,192 extents was not reached.
The changed tests were judged to be as strict as before.
