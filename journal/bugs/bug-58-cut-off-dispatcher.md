# Bug 58: a subscription on a standby that was cut off sent no wakes

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** A subscription was created through a standby, which was then cut from its peers. No wake came, and its status stayed `active`.

**The cause.** A dispatcher was replaced only once its node had left the map, and a standby is not sealed for being cut off.

**The fix.** The standby cannot give its work up, since it reaches no stream. But its heartbeats say whom it cannot reach. Once they have named an
owner for 5 s, a node that reaches all owners takes over. That is the oldest node that is not cut off, since the coordinator may be the standby.

**Its cost.** Each node looks at the heartbeats that it already has once a second. The takeover fences a worker whose webhook was still open.

**The test** is `a_standby_that_is_cut_off_loses_its_subscriptions_and_its_last_worker_is_fenced`.

**Attempts to break it.** Only the code was read, for a cut from one owner alone, a standby that coordinates, and two nodes that take a
subscription from each other. Nothing was found.

**The test failed in most runs on a busy machine,** by a fault of the harness. A joining node now shows its epoch only after a peer has answered it,
and the proxies gave up on telling whose its first links were. Those escaped every cut, so the standby was not cut off. The proxies now go on asking,
and close a link that a node opens before it has any epoch, so that it dials again.

A review read that change of the harness, and judged it stricter: more links obey the cuts, and no limit changed.
