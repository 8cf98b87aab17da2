# Bug 245: restarts starved every erasure after a rebuild

**How it showed.** A cluster with 30,000 forks was rebuilt, and its node restarted every 20 s. No erasure succeeded, although appends did.

**The cause.** Erasures wait for the repair of fork references. An owner reported its shards only after the last, so each restart began again with the first. Two stages of a purge did the same.

**The fix** reports finished shards while the next are worked on. Shards that finish during one report share the next, which comes 250 ms later at the earliest. So a quick repair takes about two commands
for each node, and not one for each shard, and a purge does not wait for a checkpoint after each shard.

**What is left.** The unit is a shard. A node that never lives long enough to walk one of its 9 to 18 shards still makes no progress.

**The test** is `a_restart_keeps_the_shards_that_a_repair_has_finished`.
