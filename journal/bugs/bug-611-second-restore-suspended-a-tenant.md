# Bug 611: a second whole restore suspended a resumed tenant again

**Found by** the review of `d26fb34c`.

A tenant was suspended in the backup, and resumed in the restored cluster. That cluster then compacted its log of settings, which writes no record for a subject without any.
A second restore from the same backups put the backup's records first and the compacted log after them, so nothing lifted the suspension.

| Option | Verdict |
|---|---|
| Keep a record for each subject that ever had settings | The table grows without a bound, and logs that 0.4.0 has compacted stay wrong. |
| Take the restored cluster's log alone, once it has been compacted | It drops a revocation that the first cluster made after the restore. |
| Tell inherited records by their times | A revocation would rest on two clusters' clocks. |
| **Trim what the restored cluster has inherited and then trimmed** | Chosen. The end of the backup's era, which the stream keeps for its offsets, says how far it has inherited. |

**The first fix lost a revocation,** as a trial showed. A cluster that was restored from a restored one also has that one's records, under numbers that the first cluster may use later. So the first cluster's later revocation passed for inherited, and was trimmed.
The trim now needs an original that one restore alone has made, by its notes.

## Longer chains

After two restores in a row, a lifted suspension still came back. Each restore now [notes the last record](../../crates/storage/src/backup/inherited.rs) that it has carried from the backups, by its number and a digest, and passes its original's notes on.
A note is marked once a cluster's log has been trimmed past it. A later restore trims up to the last marked record that it finds in the backups. The rule by numbers stays for clusters that 0.4.0 has restored.

That also mends a cluster with any restore in its past, for which the rule by numbers was off, as a tester of the tools found.

At first only the very last record was noted. A tester showed that no backup has that record if it came from the original, so the backups' last is noted too: `no_compacted_setting_comes_back_though_the_backups_lack_the_first_clusters_last`.

A lead of the trials was true too. A log that had been compacted to no record at all was passed over, so even a first restore brought the backup's suspensions back.

The two logs are joined as records, and not as tables. If both clusters change one subject, the restored cluster's word comes last, and its compaction counts as a word on every subject that has settings there.

**The cost** is two empty objects for each restore of the chain, from version 4 on.

**The tests** are `a_second_restore_brings_back_no_setting_that_the_first_ones_cluster_has_compacted_away`, `a_third_restore_keeps_a_revocation_that_has_the_number_of_a_merged_record`, `no_restore_of_a_chain_brings_back_a_compacted_setting_or_drops_another`,
`a_third_restore_brings_back_no_setting_that_has_been_compacted_away` and `a_restore_brings_back_no_setting_of_a_log_that_has_been_compacted_to_nothing`. The last two failed without these fixes.
