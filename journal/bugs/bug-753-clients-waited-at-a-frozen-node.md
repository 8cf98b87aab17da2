# Bug 753: the TypeScript and Python clients waited 15 s at a frozen node

**Found by** [a trial of agents' runs](../decisions/a-checkpointer-without-claims.md#telling-that-a-worker-has-died).

**How it showed.** Behind a balancer of connections, one frozen node had the readers of most chats told that their writers had stopped.

**Cause.** Only the request's timeout ended a wait at a node that was not the stream's owner by the map.

**Fix.** [Probes tell a frozen node from a busy one](../decisions/leaving-a-frozen-node.md), and the call is sent again after about 2.25 s.

**Cost.** While calls take over a second, a client sends their address rounds of six `OPTIONS` requests, 0.25 to 4 s apart. Three of each round take new connections.

**Test.** The shared cases `a call leaves a frozen node for the next, and stays with one that is only slow` and `a call leaves a frozen node behind a balancer of connections`.
