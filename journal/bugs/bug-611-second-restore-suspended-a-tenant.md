# Bug 611: a second whole restore suspended a resumed tenant again

**Fixed.** **Found by** the review of `d26fb34c`.

A tenant was suspended in the backup, and resumed in the restored cluster. That cluster then compacted its log of settings, which writes no record for a subject without any.
A second restore from the same backups put the backup's records first and the compacted log after them, so nothing lifted the suspension.

| Option | Verdict |
|---|---|
| Keep a record for each subject that ever had settings | The table grows without a bound, and logs that 0.4.0 has compacted stay wrong. |
| Take the restored cluster's log alone, once it has been compacted | It drops a revocation that the first cluster made after the restore. |
| Tell inherited records by their times | A revocation would rest on two clusters' clocks. |
| **Trim what the restored cluster has inherited and then trimmed** | Chosen. The end of the backup's era, which the stream keeps for its offsets, says how far it has inherited. |

**What is left.** The two logs are joined as records, and not as tables. If both clusters change one subject, the restored cluster's word comes last, and its compaction counts as a word on every subject that has settings there.

**The cost** is none. **The test** is `a_second_restore_brings_back_no_setting_that_the_first_ones_cluster_has_compacted_away`.
