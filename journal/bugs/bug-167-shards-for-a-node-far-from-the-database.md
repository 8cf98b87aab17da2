# Bugs 167 and 168: shards went to a node that could hardly use the database

Found by a trial, with a proxy between one real node and PostgreSQL.

| Bug | How it showed | The cause | The fix |
|---|---|---|---|
| 167 | One node's calls to the database were slow, and another node was killed. The failover missed its 10 s, though a third node was quick. | The slow node's heartbeat was recent for a part of the time, and nothing else said that it was slow. So it was given shards, whose adoption takes many calls in a row. | A heartbeat tells its node's round trip. A node is given no shards while that is over 200 ms and over twice the median. It keeps those that it has. |
| 168 | One node's way to the database dropped large packets, as a wrong MTU does. Shards that it was given were never served. | Its heartbeats fit into one packet, so it passed for healthy. | Every join, and one in 16 of a node's heartbeats and their reads, carries 9,000 bytes each way. Until one such is answered, all do. So the node falls silent, is sealed, and cannot join again. |

**The tests** are `a_node_whose_own_way_to_the_database_is_slow_keeps_its_shards_and_is_given_no_more` and
`a_node_that_only_small_packets_connect_to_the_database_falls_silent_and_cannot_join`. Each fails without its fix.

**The cost.** Heartbeats are at version 9. Each node exchanges up to 12 kB a second more with the database in each direction. A node behind a wrong MTU no longer starts.

**What was rejected.** Sealing any node whose other calls hang would cover more than the MTU. But all commits hang while a lock is held or a synchronous standby is away,
and a seal that was sent meanwhile would take effect afterwards, against a healthy node.

**Attempts to break the fixes.** With large answers dropped, another trial saw 10 of 60 streams stay away for 45 s before the fix, and for at most 4.9 s in five runs after it. That trial could not repeat bug 167's missed 10 s
in some 30 runs. But the slow node was given shards in 5 of 8 runs before the fix, and after it only if its slowness began with the kill.
