# Bug 611: a second whole restore suspended a resumed tenant again

**Fixed for a second restore, and open for a third.** **Found by** the review of `d26fb34c`.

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

**What is left.** After a longer chain, a lifted suspension can still come back, which is the safe side. A fix needs each restore to store how far it has carried the first cluster's log.
The two logs are joined as records, and not as tables. If both clusters change one subject, the restored cluster's word comes last, and its compaction counts as a word on every subject that has settings there.

**The cost** is none. **The tests** are `a_second_restore_brings_back_no_setting_that_the_first_ones_cluster_has_compacted_away` and `a_third_restore_keeps_a_revocation_that_has_the_number_of_a_merged_record`.
`a_third_restore_brings_back_no_setting_that_has_been_compacted_away` is expected to fail.
