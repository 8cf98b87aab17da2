# Bug 466: a woken node refuses all tokens while the tenants' shard is away

**Found by** an independent test of the fixes. The database was down, the owner of `_freshet/tenants` was dead, and another node paused for 3 s. That node then refused every token, and stayed ready.

**The cause** is the fix of [bug 417](bug-417-woken-node-takes-a-revoked-token.md): a node that wakes must learn the revocations of its pause.

**What was done.** `/ready` makes the same check, so a load balancer sends clients to other nodes. The test is `a_node_that_has_woken_is_not_ready_while_it_can_take_no_token`.

**What is left.** The refusal stays, since to take the tokens would bring back bug 417. The node could ask a peer that has not paused for its settings, which takes a new message and has not been tried.
`a_node_that_has_woken_takes_tokens_while_the_tenants_shard_is_away` is expected to fail.
