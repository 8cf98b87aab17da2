# Bug 56: shards stayed away for ever

Found in the review of `070fa5e` that listed bugs 1 to 78.

Four faults each kept shards away for as long as they lasted.

| How it showed | The cause | The fix | The test |
|---|---|---|---|
| Two writers with stuck WALs were never sealed. | Each made the other look like the victim of a slow store. | While several WALs lag, two healthy nodes upload 1 MiB every 600 ms. Three prompt uploads clear the store. | `two_nodes_whose_logs_are_stuck_lose_their_shards_in_time`, `writers_are_not_sealed_for_a_store_that_is_slow_for_the_standbys_too` |
| A busy node's stuck WAL was never reported. | Being busy excused any lag. | The excuse ends once the WAL's writer has had five turns after 3 s of lag, and found no answer. | `a_busy_node_whose_log_is_stuck_loses_its_shards_in_time` |
| An adoption whose marker could not be written never moved. | It waited without limit. | After 3 s of failing uploads the node releases those shards to others, and asks for none until the marker lands. | `shards_whose_adoption_hangs_go_to_another_node_in_time` |
| One WAL key that answered 500 blocked a failover. | Each round of reads waited for every slot. | Up to four reads may outlast their round. One is dropped once other objects have given every batch up to its slot. | `a_slot_whose_reads_fail_is_passed_over_only_if_another_object_carries_its_batch` |

The hung adopter keeps its epoch. Ending it would cost its other shards a failover, and if no node can write markers, one node after another.
Its patience doubles each time, so that shards do not go round on a store that is slow for all.

**The cost.** The large probes add to a store that may be short already.

**What is left.** A written slot that keeps failing, and whose batch no other object carries, is waited for and reported as overdue. No fix is possible:
its records may have been acknowledged and are nowhere else, so to serve the shards would be to lose them. `shards_are_served_in_time_though_the_only_copy_of_a_batch_cannot_be_read` is expected to fail.
The script that first showed the bug picks a slot blindly, and on quiet cores it failed in two of three runs. When a trial chose the slot, a carried one cost 1.7 to 1.9 s, and one that nothing carried kept the shards away.

**Attempts to break it.** With only `log/` throttled, for all nodes, a standby's large probes went through and it sealed both healthy writers. Those probes now
go into `log/` too, and `writers_are_not_sealed_for_a_store_that_is_slow_for_the_standbys_too` holds up that whole folder. A single lagging writer is still sealed, as before.

A recovery also waited for a *free* slot beyond the fences whose reads kept failing. Now a listing can show such a slot to be free, which costs one listing where such a read has taken
half a second. The tests are `a_free_slot_whose_reads_fail_does_not_hold_up_a_failover` and `the_only_object_beyond_a_gap_is_waited_for_though_its_reads_fail`.

In a second round, on real processes, a trial slowed `log/` for all nodes for 25 s, and nobody was sealed. Free slots that answered 500 left clients waiting for 1.6 s at most.
A review judged the changed `writers_are_not_sealed_for_a_store_that_is_slow_for_the_standbys_too` to be as strict.
