# Fault tests that the rings had left unsettled

| Test | What had happened | The trace | Now |
|---|---|---|---|
| `a_checkpoint_is_not_committed_if_the_bucket_is_swapped_for_its_put_alone` | It failed 4% of its seeds, and was narrowed to `runs/`. | In 23 of 200 seeds a PUT to the WAL fell into the instant of the swap. Each time the writer found its key missing, looked for the claim, and stopped the node, as promised. The test waited for a checkpoint that a stopped node never makes. | It swaps the whole bucket again. The node may stop only for the wrong bucket, and only if a look for the claim went astray. The record must be there either way. |
| `batches_stay_few_for_some_seconds_after_their_confirmations_have_queued` | It was replaced by a test that no WAL object is deleted. | Restored, it fails: 395 PUTs after the shortage, where 152 are allowed. It pinned a delay that faded over 5 s, and that went with the receipts. [The delay](bug-152-confirmations-swamped-a-store.md) kept the lulls between a store's stalls from making the next one worse. | `a_store_that_stalls_again_and_again_gets_every_append` has the same shortage four times, and demands that outcome, with no more PUTs than a store without stalls would get. Nothing demands few batches after a shortage. |
| The promise check's late retentions | Any fault of any node excused them. | On one record of the churn, the rule from before renewals judged 5,459 looks and failed 253. The loosened rule judged 2,410. | Only the end of the epoch that owned the write excuses it, where the maps tell that epoch. That judges 3,078, and all hold. |
| `a_read_can_start_at_the_last_records_or_at_a_time` | It took its time from the cluster, and nobody had reviewed that. | It is as strict about `since`: the time is 1 ms after the first records, which must be left out, and the later ones must come. It no longer shows that a new cluster's time is the machine's to 1 ms, which is not promised. | Unchanged |
| `uncommitted_checkpoints_are_not_compacted_and_share_one_commit` | It counted three commits in 1 of 2,500 seeds. | All ten checkpoints had shared one. The third came 200 ms later, for the empty batch of a WAL that has fallen idle. | The outage lasts until that batch is checkpointed too. |
| A writer that wakes up after both of its copies were forgotten | No test had it. | It acknowledges the record, which the recovery lacks. Both of its PUTs had succeeded, so this is [bug 25's limit](../../docs/promises.md#what-no-node-can-tell-apart). A receipt used to catch it, unless that was forgotten too. | `a_writer_that_wakes_up_acknowledges_nothing_of_which_both_copies_were_forgotten` is expected to fail. |

## Seed 16 at `3cc2fe82`

A tail waited 2,191 ms. The seed repeats at that commit, and was followed with breakpoints on the store's GETs and the reader's steps.

The wait was the *first read* of a tail that opened 43 records behind, from runs. Another tail of the stream, which had caught up, got each record within a millisecond of its acknowledgement.
The seed has directory blocks of 235 bytes, 256 KiB of memory and a store of up to 75 ms. The nodes made 117 GETs of runs and stream objects meanwhile, mostly a few at a time, and other cold reads took 0.9 to 1.3 s.
No read waited for memory, and the congestion controller had no class make way. The answer came from a stream object that a compaction had written 1.2 s after the read began. So the read seems to have begun again, when its runs were deleted.

Nothing in the WAL's writer held it up, and its timing only moved the compactions. P3 does not cover a reader's catching up, but the simulation's check does. That check is unchanged, so another seed can fail in the same way.
