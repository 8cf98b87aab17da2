# Bug 56: shards stayed away for ever

Four faults each kept shards away for as long as they lasted.

| How it showed | The cause | The fix | The test |
|---|---|---|---|
| Two writers with stuck WALs were never sealed. | Each made the other look like the victim of a slow store. | While several WALs lag, two healthy nodes upload 1 MiB every 600 ms. Three prompt uploads clear the store. | `two_nodes_whose_logs_are_stuck_lose_their_shards_in_time`, `writers_are_not_sealed_for_a_store_that_is_slow_for_the_standbys_too` |
| A busy node's stuck WAL was never reported. | Being busy excused any lag. | The excuse ends once the WAL's writer has had five turns after 3 s of lag, and found no answer. | `a_busy_node_whose_log_is_stuck_loses_its_shards_in_time` |
| An adoption whose marker could not be written never moved. | It waited without limit. | After 3 s of failing uploads the node releases those shards to others, and asks for none until the marker lands. | `shards_whose_adoption_hangs_go_to_another_node_in_time` |
| One WAL key that answered 500 blocked a failover. | Each round of reads waited for every slot. | Up to four reads may outlast their round. One is dropped once other objects have given every batch up to its slot. | `a_slot_whose_reads_fail_is_passed_over_only_if_another_object_carries_its_batch` |

The hung adopter keeps its epoch. Ending it would cost its other shards a failover, and if no node can write markers, one node after another.
Its patience doubles each time, so that shards do not go round on a store that is slow for all.

**The cost.** The large probes add to a store that may be short already. If the store throttles only `log/`, so hard that WALs stand still for 6 s,
a healthy standby now seals those writers, as it already did a single one.

**What is left.** A slot that keeps failing, and whose batch no other object carries, is waited for and reported as overdue.
