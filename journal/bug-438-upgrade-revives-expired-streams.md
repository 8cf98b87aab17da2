# Bug 438: a rolling upgrade brings back streams that expired under a node of 0.2.0

**Found by** an independent test of the fixes. A new node joined a cluster of 0.2.0 and left again. Streams then expired unseen under the old node, and were served after the upgrade.

**The cause** is the fix of [bug 311](bug-311-ttl-ends-in-an-outage.md). A release leaves an outage for the next owner to end, which 0.2.0 does not do. So its whole time as the owner counts as an outage.

**It is open,** and nothing has been built. Bug 311's fix stays, since that bug destroyed streams and this one keeps them for one more TTL.

| Option | What is wrong with it |
|---|---|
| Write outages only once the upgrade is finalised | It needs a new version of the cluster, and leaves bug 311 in place until then. |
| Write none while a node of 0.2.0 is a member | Both declare the same release and versions so far. It misses a rollback too. |
| Drop an outage if the manifest has a run of a later stream epoch | It misses a shard that nobody wrote to. |

**The test,** which is expected to fail, is `the_time_for_which_an_earlier_release_has_served_a_shard_is_no_outage`.
