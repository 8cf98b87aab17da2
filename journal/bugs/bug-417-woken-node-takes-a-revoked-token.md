# Bug 417: a node that wakes from a pause takes a revoked token

**Found by** an independent test of the operator's tools. A subject was revoked while a node was paused. That node woke, and carried out the subject's reads and deletions.

**The cause.** A node trusted its last settings, however old. Its tail of them caught up later than its relay did.

**The fix.** After a pause, a request with a token waits until the node has asked for the end of `_freshet/tenants`, and has applied the changes up to there. This covers both ports, except for `/metrics`.

**The cost.** The first requests after a pause take one more call, and get 503 while the settings' owner cannot be reached. Other requests with a token take two short locks more.

**What is left.** A live read from before the pause goes on until the settings arrive. A node that is cut off without a pause still keeps its last settings.

**The test** is `a_node_that_wakes_takes_no_token_until_it_knows_the_revocations_of_its_pause`.
The finder's script gives 0.

**An independent trial** of the first fix. Read only.

**A later independent check.** After a pause, a retired key was refused. Tokens worked on a lone node without its database, and with the settings' shard stopped or resumed. If that shard is away, a woken node refuses its own healthy streams, and stays ready (466).

**Replaced.** [The lease of bug 535](bug-535-revoked-token-at-a-cut-off-node.md) took the place of this check, and closed what it had left. `a_live_read_gets_no_record_after_a_revocation_during_its_nodes_pause` tests the live read.
