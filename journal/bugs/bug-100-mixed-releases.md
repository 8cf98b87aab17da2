# Bug 100: one node of this release crippled a running cluster of the last

Found by a trial, which followed the documented rolling upgrade from `070fa5e`.

**How it showed.** Clients waited for 53 s, until the last old node had gone. And after a single new node had been started and stopped, the old ones could
never recover a dead node again.

**Cause.** The new node wrote the pairing in version 2, which the old ones cannot read, and joined although it could link to none of them.

**Fix.** Before it writes anything, a node looks for heartbeats of another version. If an unsealed epoch has one, the node waits for as long as a seal would take,
and exits if such a heartbeat has been renewed. [The upgrade](../../docs/upgrades.md) is to stop every node first. A rolling one now halts at its first node, and harms nothing.

**Test.** `a_node_writes_nothing_and_does_not_start_until_those_of_an_earlier_release_have_stopped`.

**Cost.** This release cannot be rolled in. Each start makes one more query, and the first after old nodes were killed takes about 2 s longer.

**What is left.** An old node that is paused, or cut from the database, for those 2 s is taken for dead. It is sealed, and cannot join again.

**Attempts to break it.** A trial started new nodes beside a cluster of 070fa5e, under load and after outages of the database. They exited, and the old cluster still recovered a killed node.
Two upgrades by killing all nodes were ready in 2.5 s, and lost none of 20,800 appends.
