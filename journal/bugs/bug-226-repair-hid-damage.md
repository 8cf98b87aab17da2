# Bug 226: a repair or a purge waited for a damaged run, and reported nothing

**How it showed.** Found by a trial. After a rebuild, a run was lost in a shard that no client read. Every erasure got 503, and `freshet cluster status` showed a healthy cluster.

**The cause.** The walk through a shard's heads dropped its scan's error, and was retried for ever.

**The fix.** It reports damage as a client's read does. It does so only while none is known, since each failed read puts off the compaction that may get rid of the damage.

**The test** is `a_repair_reports_damage_that_no_reader_has_met`, which fails without the fix. A purge shares the walk, and has no test of its own.

**The cost.** None is known.
