# Bug 480: a rebuild or a restore from an outage's grace deleted live streams

**Found by** an independent test of the operator's tools.

**How it showed.** A node was down for 30 s, came back, and took other writes. Forty streams with a TTL of 20 s were in their grace. A rebuild at that moment lost all of them, and so did a restore of a backup from then.

**The cause.** Outages were only in SQL. [A rebuild made one up](bug-442-rebuild-ends-ttls.md) from the newest table on, which was after the real one.

**The fix.** A marker has its shards' outages, and a backup has those of its roots. So no root has a table from after an outage without that outage. A rebuild writes them to the new database, and a restore by prefix judges by them.
A root whose node has been sealed is out since that node's last table, even if other nodes have written later ones.

**The cost.** Version 7 of markers and backups, and 5 of holds, which are written once the cluster has version 2. Until then the bug remains. A marker grows by about 30 bytes for each shard with a recent outage.
Nodes make no further request. A backup or a rebuild makes one GET for each writer.

**The tests** are `a_rebuild_and_a_whole_restore_know_of_a_grace_in_which_other_streams_were_written`, `a_restore_by_prefix_has_a_stream_whose_ttl_lapsed_while_its_recovery_hung`,
and `a_restore_has_a_stream_that_outlasted_an_outage_and_was_deleted_since`, which was expected to fail.
