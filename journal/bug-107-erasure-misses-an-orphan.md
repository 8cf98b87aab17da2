# Bug 107: an erasure misses a fork whose reference was given up as lost

**Open.**

**How it showed.** Found by a tester who read the code, and then reproduced. A salvage loses a fork's reference in its source's head. An erasure of the
source then succeeds, and the fork stays, with the records that were appended to it. Those that it inherited go with the source. By the code,
`freshet cluster resume` can lose a reference in the same way.

**The cause.** An erasure finds forks only through their references. The other half of the link is in the fork's head, in any shard.

**Why it is open.** No fix has been tried. An erasure could find such a fork only by reading every head in the cluster. The better fix is to do that once after each
accepted loss, and to add the missing references again. That needs a job that spans all shards and survives failovers, as a purge does, and erasures
would have to wait for it.

**The test** is `an_erasure_deletes_a_fork_whose_fork_ref_is_lost`, which is expected to fail.
