# Bug 78: a salvage stopped the readers of the cluster's own streams

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** After `accept-loss` on the shard of `_freshet/tenants`, no node with `--tenants` that started ever became ready. Feed groups,
subscriptions and `freshet usage` failed for good in the same way, although none of their records was lost.

**The cause.** A salvage makes every stream that may have been longer skip numbers, which read as lost. All four readers stopped there.
The accepted loss of a WAL [now does that too](bug-08-resume-reuses-numbers.md). And a stream that loses its creation gets the default
content type, so it refused its own writer's appends.

**The fix.** Each reader goes on from the end of the gap. A node and `freshet usage` warn of it. A subscription takes its last state that is not lost.
The writers use the type that the stream has, and a group does so only if the stream holds a snapshot with its signature.

**The tests** are in `testing/e2e/tests/security/salvage.rs`. Before the fix, the node never became ready in either.

**The cost.** What the lost part held is undone: a revocation, a suspension or a commit. The warning says so only in general, so check
`freshet tenant ls` after such a salvage. A subscription whose every record is lost must be put again.

**Attempts to break it.** The original scripts find no harm. But without the empty stream `_freshet/subscriptions`, which a salvage can lose, no subscription
ever got a new dispatcher. A coordinator that misses that stream after the loss of a node now lists the subscriptions five minutes later, and creates it again
if there are any. That costs a cluster without subscriptions one listing for each such loss or new coordinator. The test is
`a_subscription_gets_a_dispatcher_although_the_sign_of_any_is_lost`, which failed before.
