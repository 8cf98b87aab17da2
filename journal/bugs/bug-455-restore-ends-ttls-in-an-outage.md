# Bug 455: a whole restore deleted streams whose TTL lapsed while no node ran

**How it showed.** An independent test of the operator's tools found it. The nodes were stopped, and a last backup was taken 30 s later, as the manual advises for a move without loss. The restored cluster lacked all 40 streams with a TTL of 20 s, while the original still served them.
The same happened if a restored cluster's nodes started late, and in the rebuild of a copied bucket.

**The cause.** Only the rebuild of the original bucket [recorded an outage](bug-442-rebuild-ends-ttls.md).

**The fix.** Every rebuild does, and so every whole restore. The outage begins with the last table that the cluster itself wrote, and ends when the shard is served.

**The cost.** This takes back a part of the fix of [bug 428](bug-428-move-revived-expired-streams.md). If the whole cluster had been idle, a stream that expired unseen since its last table is served for one more grace.
A backup cannot tell that from an outage, and to lose a stream is the worse error. A cluster that takes writes has a recent table, and is not affected.

**The test** is `a_ttl_outlasts_an_outage_that_a_whole_restore_or_the_rebuild_of_a_copy_ends`. The finder's script finds no harm in its first case.
