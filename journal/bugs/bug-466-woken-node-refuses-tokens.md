# Bug 466: a woken node refuses all tokens while the tenants' shard is away

**Found by** an independent test of the fixes. The database was down, the owner of `_freshet/tenants` was dead, and another node paused for 3 s. That node then refused every token, and stayed ready.

**The cause** is the fix of [bug 417](bug-417-woken-node-takes-a-revoked-token.md): a node that wakes must learn the revocations of its pause.

**What was done.** `/ready` makes the same check, so a load balancer sends clients to other nodes. The test is `a_node_that_has_woken_is_not_ready_while_it_can_take_no_token`.

**The fix** is [the lease of bug 535](bug-535-revoked-token-at-a-cut-off-node.md). A woken node needs an answer from any one of eight beacons, which are spread over the shards.

**The test was replaced.** `a_node_that_has_woken_takes_tokens_while_the_tenants_shard_is_away` killed the only writer. A node that reaches no owner and no database cannot tell that from being cut off while the others revoke a token.
It must refuse, and has no stream to serve. The test now kills one writer of two.
