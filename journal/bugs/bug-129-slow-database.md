# Bug 129: no failover happened while the database was slow

**Partly open.**

**How it showed.** Found by a trial. With 200 ms for each call to the database, or a stall of 0.45 s in every 1.65 s, a dead or paused node was never sealed.
Its streams got 503 until the database was quick again. At 150 ms a failover took 3.4 s. `070fa5e` does the same.

| Cause | Fix | Test |
|---|---|---|
| A node counts others' silence only while its own heartbeats come at most 400 ms apart, and gives shards only to nodes whose last is under 500 ms old. | As in Lifeguard, a node allows for its own trouble. For 5 s after one of its heartbeats took over 300 ms, it takes a second off every heartbeat's age, and allows its own a second more. | `a_failover_takes_under_ten_seconds_while_the_database_is_slow` and `…stalls_again_and_again` |
| A call that had spent its second in a queue, or on the handshake, closed a sound connection when it timed out. The next call then had the handshake to wait for, and so on for ever. | Such a connection is kept until it has itself owed an answer for 0.8 s. Reads of the heartbeats queue before their timeout begins. | `a_handshake_that_leaves_its_attempt_too_little_time_is_not_wasted` |

Each test fails without its fix. With real nodes on a busy machine, in one run each, a killed node's streams were away for 5.6 s at 250 ms, 8.3 s at 300 ms and 10.5 s at 400 ms.
A paused node's were away for 7.6 s at 250 ms, and 3.1 s with the stalls. No healthy node was sealed.

**The cost.** For 5 s after a slow heartbeat, a dead node is sealed a second later, and may be given shards for a second longer.

**What failed.** Keeping the connection after every call that was given up early broke `a_node_frozen_in_a_commit_stalls_nobody_and_recovers_by_dropping_the_call`.

## A review of the fix

Somebody else tried to break it. It could get a healthy node sealed in two ways, and they mended those and a part of what was open.

| Flaw | Fix | Test |
|---|---|---|
| With a second taken off its age, a paused node's heartbeat passed for a sign of life when its peers reported it as unreachable. With stalls of 0.45 s and two of three real nodes paused, the third sealed itself as cut off. | A heartbeat keeps its true age beside the allowance, and only that shows a node to be alive. | `the_allowance_for_a_slow_database_does_not_make_paused_nodes_pass_for_a_partition` |
| At 300 ms, one lost call and a new handshake with TLS take longer than a node might be silent. This was shown on a paused clock only. | A node that answers probes gets the allowance three times. | `a_node_is_not_sealed_while_it_connects_to_a_slow_database_again` |
| From 500 ms, a heartbeat used up its timeout behind a read of the heartbeats, and no failover happened. | Its timeout begins when that read has ended, and the allowance is at least two round trips. | `a_failover_ends_while_the_database_takes_most_of_a_second` |

Each test fails without its fix. Real nodes sealed nobody for stalls of 0.95 s in every 1.25 s, or of 1.6 s in every 2.1 s, or when one node's connections were reset at 400 ms.
A killed node's streams were away for 6.4 s at 250 ms, and a paused one's for 4.7 s with the stalls of 0.45 s. Each is one run, on saturated cores.

A kept connection can hide a dead one for one more call, and no longer: it keeps the time of its oldest unanswered statement, and is closed when the next caller gives up. That is by reading.

**The further cost.** For 5 s after a slow heartbeat, a node that is cut from the database, or whose request threads have hung, is sealed at least 2 s later still.

**What failed.** At first a heartbeat was not sent until the read had ended. That delayed healthy nodes' heartbeats in the simulation, whose database takes calls in parallel,
and so changed its traces. Three of the peak suite's first 42 seeds then missed their limits on latency. Whether by chance was not established.
The present form changes the traces too. With the fixes of bugs 129, 136, 137 and 139 together, 4 of the first 126 seeds failed, against 2 without them.
Three of the four left requests unserved 10 s after a crash or a loss of power, and were not traced.

## Calls that timed out in their queue

The review's script `failover_waits_for_a_slow_database.py` took 41 to 46 s at 900 ms, where the paused clock took 18 s. A node has one connection to PostgreSQL for its writes, and one for its large reads.
A call that waited there for another used up its timeout, was sent again, and lengthened the queue. The tests' database had no such queues.

**The fix.** A call is given up only after eight of the latest heartbeat's round trips, if that is longer than its timeout. **The cost:** on a slow database, a lost call is noticed that much later.

**The test** is `calls_that_queue_for_a_slow_database_do_not_time_out`. These are the times from a kill until all streams were served, with three nodes on a paused clock, in nine seeds:

| Each call to the database | 250 ms | 500 ms | 900 ms |
|---|---|---|---|
| Before | 4.5 to 5.4 s | 8.8 to 12.7 s | 25 to 44 s |
| After | 4.8 to 5.3 s | 8.7 to 10.0 s | 21 to 26 s |

## Reads of the heartbeats that timed out in their queue

About one seed in 30 took over 36 round trips at 900 ms. A trace of one showed a recovery's reads of the heartbeats being given up. Such a read waits behind the failure detector's and a heartbeat, for 2 to 4 s.
It has a timeout that begins at its turn, but its callers had put another around it, which began at 1 s and doubled after every second failure. A recovery reads twice.

**The fix** removes the outer timeout, for all four such callers. **A wrong guess** was the polls of the clock and the claim, which do keep the other connection full.

| From the kill until all streams were served, at 900 ms | Seeds | Least | Median | Most |
|---|---|---|---|---|
| Before | About 100 | 16.6 s | About 22 s | 35.1 s |
| After | 600 | 11.9 s | 14.7 s | 20.1 s |

`a_failover_takes_a_bounded_number_of_round_trips_to_a_slow_database` allows 36 round trips, and passes again. Its 600 seeds take three minutes.

## The floor

From about 550 ms a failover missed its 10 s, which was not measured again after that fix. `a_failover_takes_under_ten_seconds_while_the_database_takes_most_of_a_second` is expected to fail.

**Fewer round trips cannot pass that test.** By count, a failover needs two for which a live node's heartbeat may be late, and one each to read the heartbeats, seal, declare the recovery, read the sealed node's rows, finish, read the map, read the manifests and check the claim.
Those ten take 9 s at 900 ms, and the store's steps about a second more. Each read of the heartbeats or of the map also waits for the one in flight.

The system takes 13 to 22 round trips at 900 ms, where the node's other calls fill its connections. It is not close to its floor here.
More connections would close some of that gap, but every node would take them from a database that is overloaded already.

From a second, every heartbeat times out, so the database counts as down. `a_failover_ends_soon_after_the_database_is_quick_again` shows that this does not outlast its cause: all streams were served after 1.7 to 4.1 s.

## Thirteen round trips

A trace of each call at 500 ms showed that most of the time went to queues behind calls that only prepare something.

| Change | From the kill until all streams were served, at 500 ms |
|---|---|
| One read of the heartbeats serves every caller that asked before it began | 8.9 s, in one seed |
| Also: the sealed node's rows are read beside the declaration; no new owners are announced while the database is slow; the heartbeats are not read again within its allowance | 5.8 to 7.3 s, in nine seeds |

An announcement made each new owner send three reads and a declaration, which came too late to help and queued ahead of its adoption. The changes of the second row were not timed apart.
The test is `a_failover_is_in_time_while_each_call_to_the_database_takes_half_a_second`.

**Not built:** one SQL function for the seal, the declaration and the reads. It would save one more round trip, and needs a new schema, which a rolling upgrade would have to install.
Thirteen round trips reach 10 s at about 750 ms, so the expected failure at 900 ms stays. It was in time in 14 seeds of 60, and now demands that of 30 seeds.
