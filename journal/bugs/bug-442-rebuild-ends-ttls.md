# Bug 442: a TTL still ends in an outage that a rebuild ends

**Found by** an independent test of the fixes. A node and its database were lost, and the rebuild took longer than the streams' TTL. All were gone at their first read.

**The cause.** [Outages](bug-311-ttl-ends-in-an-outage.md) are rows in SQL, and a rebuild wrote none.

**The fix.** A rebuild gives each shard an outage that begins with the cluster's newest table.

**The cost.** In a cluster that had been idle, a stream that expired unseen since that table is served for one more grace. The bucket has no later sign of life, and to keep is safe in both cases.

**A restore by prefix** left out a stream whose TTL had lapsed in an outage just before the backup, since a backup reads only the bucket. It now asks the cluster about each stream that seems to have lapsed, and restores it if that very stream is still live. That takes one call for each.

## What the first fix left

[Markers and backups now have the outages](bug-480-rebuild-forgets-the-grace.md). But if a backup is taken while no node runs, a restore by prefix still leaves such a stream out if it has been deleted since, or if the restore is into another cluster. And a rebuild or [a whole restore](bug-455-restore-ends-ttls-in-an-outage.md) brings back streams that lapsed unseen in an idle cluster, for one grace.

Both have one cause. An idle cluster makes no PUT, so its bucket is the same whether its nodes have served for the last hour or were down. A TTL of a minute has ended in one case, and must be kept in the other.
No reader of the bucket alone can be right in both. A rebuild and a whole restore keep the stream. A restore by prefix names it, and leaves it in the backup.
A fix needs a sign of life that idle nodes write to the bucket. That would break the promise that an idle cluster writes nothing.

**The tests** are `a_ttl_outlasts_an_outage_that_a_rebuild_ends` and `a_restore_by_prefix_has_a_stream_whose_ttl_lapsed_in_an_outage_before_the_backup`. `a_restore_by_prefix_has_a_stream_whose_ttl_lapsed_while_no_node_ran` and `a_restore_of_an_idle_cluster_brings_back_no_stream_that_expired_unseen` were expected to fail.

**A later independent check.** Expired streams that had been erased or deleted stayed away after a rebuild, and unseen ones came back, as admitted. A rebuild of a copied bucket still ends TTLs (455), and so does a damaged run (456).

## The second fix: a marker is a sign of life

We had thought that idle nodes would have to write for ever. They need to write only while a stream may have lapsed unseen.

**The rule.** Each marker gives its shards an outage that begins at the marker's time and has no end. An owner saves a marker when a table's first deadline passes, and then once a minute until that table is compacted.
Backups, restores and rebuilds read a marker's outages already, so they all judge TTLs as of that time.

| Option | Why not |
|---|---|
| A new field for the marker's time | It changes two formats, and works only once an upgrade is finalised. |
| The store's time of the marker | It is by another clock, and a copy of the bucket loses it. |

The older guesses remain for markers and backups of 0.3.0 and before: the last table's time, and the question to the cluster in a restore by prefix.

**The cost.** Two PUTs a minute for each owner with such a table. A table has one deadline for TTLs, retentions, tombstones and the references of forks that keep records, so those cause markers too.

**What is left.** A stream that lapsed in the minute before a backup or a stop can come back for one grace, or in a restore by prefix for one TTL. No marker is saved while the database is down.

The two tests above pass, and so does `every_restore_judges_ttls_as_of_the_last_minute_in_which_an_idle_cluster_served`.
