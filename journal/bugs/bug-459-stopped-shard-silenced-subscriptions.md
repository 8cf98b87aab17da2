# Bug 459: a stopped shard silenced subscriptions to healthy streams

**Found by** an independent test of the connectors.

**How it showed.** While a damaged WAL kept one node's shards stopped, three subscriptions of four sent no wake for a healthy stream, and showed as active. None missed a record in the end.

**Cause.** Three steps each failed as a whole for one shard: the listing that finds subscriptions without a dispatcher, the inspection of the named streams, and a pattern's feed.

**Fix.** Each leaves the stopped shards out, and comes back to them. The takeover is repeated until it has seen every shard, and the feed keeps their cursors where they are. A client's feed or listing still fails, since it has somebody to tell.

**Cost.** While a shard is stopped, one node lists and loads the subscriptions once a second.

**What is left.** A subscription whose own state or wake stream is on a stopped shard waits for that shard.

**Test.** `a_stopped_shard_holds_up_no_wake_for_a_stream_of_another`. The finder's script shows no harm.
