# Bug 442: a TTL still ends in an outage that a rebuild ends

**Found by** an independent test of the fixes. A node and its database were lost, and the rebuild took longer than the streams' TTL. All were gone at their first read.

**The cause.** [Outages](bug-311-ttl-ends-in-an-outage.md) are rows in SQL, and a rebuild wrote none.

**The fix.** A rebuild gives each shard an outage that begins with the cluster's newest table.

**The cost.** In a cluster that had been idle, a stream that expired unseen since that table is served for one more grace. The bucket has no later sign of life, and to keep is safe in both cases.

**Still open:** `restore --prefix` leaves out a stream whose TTL lapsed in an outage just before the backup. A backup reads only the bucket, so it knows of no outage. Nothing has been tried.

**The tests** are `a_ttl_outlasts_an_outage_that_a_rebuild_ends`, and the expected failure `a_restore_by_prefix_has_a_stream_whose_ttl_lapsed_in_an_outage_before_the_backup`.

**An independent trial** of the first fix. Read only. The fix brings back streams that lapsed unseen in an idle cluster.
