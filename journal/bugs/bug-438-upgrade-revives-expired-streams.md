# Bug 438: a rolling upgrade brings back streams that expired under a node of 0.2.0

**Found by** an independent test of the fixes. A new node joined a cluster of 0.2.0 and left again. Streams then expired unseen under the old node, and were served after the upgrade.

**The cause** is the fix of [bug 311](bug-311-ttl-ends-in-an-outage.md). A release leaves an outage for the next owner to end, which 0.2.0 does not do. So its whole time as the owner counts as an outage.

**The fix.** An outage's row has the shard's epoch. Until the upgrade is finalised, each node remembers the epochs in which its maps have shown a shard with an owner of 0.2.0.
An outage without an end is void if such an epoch is later than its own. A shard that was free when the node joined counts too, if its last owner left no row. It costs no request.

| Option | Why not |
|---|---|
| Write outages only once the upgrade is finalised | It leaves bug 311 in place until then, which destroys streams. |
| Write none while a node of 0.2.0 is a member | It misses a rollback with a stop of all nodes. |
| Drop an outage if the manifest has a run of a later stream epoch | It misses a shard that nobody wrote to. |

If the new owner dies within half a second of the adoption, and its successor joins later, the outage counts after all. That keeps streams for one more TTL.

**The tests** are `the_time_for_which_an_earlier_release_has_served_a_shard_is_no_outage`, and `a_ttl_outlasts_a_stop_before_an_upgrade_is_finalised` for the other side.

**A later independent check.** No expired stream came back and no live one went, in seven upgrades with a trial node, in which old nodes were stopped or killed before or after the new ones joined.

**Removed after 0.3.0,** with the first of those tests, since no node of 0.2.0 runs beside a later release. A stopped cluster that 0.2.0 has served last, after a trial of 0.3.0, keeps its lapsed streams for one more TTL.
