# Bug 34: a compaction could hold gigabytes of one stream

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

**What is still open.** All of one stream's extents go into one table, and are in memory together. There is an extent for each MiB, which takes about 80 bytes in each of a few copies.
So by arithmetic a single stream of a terabyte needs some hundreds of MB. Bounding that needs a stream's extents to span tables, which changes the format and every reader of it. It was not tried.

**The tests** are `records_that_only_forks_keep_leave_the_runs_although_their_stream_has_a_retention` in `crates/node/tests/cluster/spills.rs`,
`a_table_keeps_only_one_small_block_decompressed` in `crates/storage/src/lsm/scan/source.rs`, and the last three in `crates/storage/tests/compaction.rs`. The very last is expected to fail.
