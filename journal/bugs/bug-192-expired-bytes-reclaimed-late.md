# Bug 192: an expired stream's bytes outlasted `--reclaim-within`

**How it showed.** Found by a trial, on real nodes without a fault. With a bound of 120 s, up to 4 of about 72 expired streams in a run left the bucket late, the last after 134 s. It showed in 8 of 15 runs, and at `070fa5e` too.
Deletions and trims were never late.

**The cause.** Only a compaction from the oldest run looks for expiries. It falls due a third of the bound after the expiry, or after the table was written, whichever is later.
A compaction of newer runs gave its table a new time of writing, so the wait began again. On a shard that kept compacting its newest tier, it need never have ended.

**The fix.** Such a compaction marks what has expired as it does a deletion, with the time since which it has waited. Later ones keep the earliest such time.

**The test** is `an_expired_stream_leaves_the_bucket_in_time_though_its_run_is_compacted_with_newer_ones`, which fails without the fix. In three runs of the trial's script, the last of 218 streams left after 105 s.

**The cost.** A busy shard with expiring streams is now rewritten as often as a quiet one: up to three times in `--reclaim-within`. No format has changed.
