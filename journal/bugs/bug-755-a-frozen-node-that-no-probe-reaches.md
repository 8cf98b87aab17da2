# Bug 755: a call waits 15 s at a frozen node that no probe reaches

**Open** as a delay. It is what is left of [bug 753](bug-753-clients-waited-at-a-frozen-node.md).

**Found by** the trial of that fix, in one chat of 72.

**How it showed.** A chat's readers were told that its writer had stopped, though the whole answer was still stored.

**Cause.** Probably, the client's first call to the frozen node came just before the balancer dropped that node. Every probe then reaches a running node, and HTTP/1.1 has no ping for the call's own connection. The writer's signs of life were in order behind that call.

**Fix** of the wrong answer. A chat's writer or a run's worker whose records are overdue appends a sign of life that waits for no other. That needs no probe, so it works in serverless runtimes too.

**Cost.** One more small append at a time for each such writer. A worker that is fenced, and has not heard of it, can hide its successor's death until its own call has timed out.

**Open.** The call itself still waits 15 s. [The decision](../decisions/leaving-a-frozen-node.md) has the options. Those that need no probe add to a busy node's work.
One was tried: to give a call up after three rounds of probes, whatever they find. With a running node whose store was frozen for 8 s, 20 appends were then sent 80 times, where they are now sent once each.

**Test.** `a writer whose call waits at a frozen node does not look dead` and `test_a_worker_whose_call_waits_at_a_frozen_node_is_not_lost`. `a_call_leaves_a_frozen_node_that_its_balancer_has_dropped` is expected to fail.
