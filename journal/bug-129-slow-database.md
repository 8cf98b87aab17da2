# Bug 129: no failover happened while the database was slow

**Partly open.**

**How it showed.** Found by a tester. With 200 ms for each call to the database, or a stall of 0.45 s in every 1.65 s, a dead or paused node was never sealed.
Its streams got 503 until the database was quick again. At 150 ms a failover took 3.4 s. `070fa5e` does the same.

| Cause | Fix | Test |
|---|---|---|
| A node counts others' silence only while its own heartbeats come at most 400 ms apart, and gives shards only to nodes whose last is under 500 ms old. | As in Lifeguard, a node allows for its own trouble. For 5 s after one of its heartbeats took over 300 ms, it takes a second off every heartbeat's age, and allows its own a second more. | `a_failover_takes_under_ten_seconds_while_the_database_is_slow` and `…stalls_again_and_again` |
| A call that had spent its second in a queue, or on the handshake, closed a sound connection when it timed out. The next call then had the handshake to wait for, and so on for ever. | Such a connection is kept until it has itself owed an answer for 0.8 s. Reads of the heartbeats queue before their timeout begins. | `a_handshake_that_leaves_its_attempt_too_little_time_is_not_wasted` |

Each test fails without its fix. With real nodes on a busy machine, in one run each, a killed node's streams were away for 5.6 s at 250 ms, 8.3 s at 300 ms and 10.5 s at 400 ms.
A paused node's were away for 7.6 s at 250 ms, and 3.1 s with the stalls. No healthy node was sealed.

**The cost.** For 5 s after a slow heartbeat, a dead node is sealed a second later, and may be given shards for a second longer.

**What failed.** Keeping the connection after every call that was given up early broke `a_node_frozen_in_a_commit_stalls_nobody_and_recovers_by_dropping_the_call`.

**What is open.** A failover takes about twenty round trips to the database, so it misses its 10 s from about 400 ms. From 500 ms, a heartbeat and a read of the heartbeats
no longer fit into the second that each is given on their one connection, and the failover waits until the database is quicker.
`a_failover_takes_under_ten_seconds_while_the_database_takes_most_of_a_second` is expected to fail.
