# Bug 755: a call waits 15 s at a frozen node that no probe reaches

**Open.** It is what is left of [bug 753](bug-753-clients-waited-at-a-frozen-node.md).

**Found by** the trial of that fix, in one chat of 72.

**How it shows.** A chat's readers are told that its writer has stopped, though the whole answer is still stored.

**Cause.** Probably, the client's first call to the frozen node came just before the balancer dropped that node. Every probe then reaches a running node, and HTTP/1.1 has no ping for the call's own connection.

**What was tried.** [The decision](../decisions/leaving-a-frozen-node.md) has the options. Those that need no probe add to a busy node's work.

**Test.** `a_call_leaves_a_frozen_node_that_its_balancer_has_dropped`, which is expected to fail.
