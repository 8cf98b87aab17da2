# Bug 485: a damaged run silenced a pattern's subscription for all streams

**Found by** an independent test of the connectors.

**How it showed.** One run was missing. A subscription to a pattern sent no wake for healthy streams of other shards until it was back.

**Cause.** The fix of [bug 459](bug-459-stopped-shard-silenced-subscriptions.md) left out only the shards that the map shows as stopped. An owner's refusal for damage still failed the whole feed.

**Fix.** After such a refusal, a subscription's feed leaves out the shards that the map shows as damaged, and tries them again every 10 s. Their cursors stay where they are.

**Cost.** Each try delays the other shards of that owner by a failed read and 0.1 s. A shard whose own damage is not in the way waits too, if it has the same owner.

**Test.** `a_damaged_run_holds_up_no_wake_for_a_stream_of_another_shard`, which fails without the fix.
