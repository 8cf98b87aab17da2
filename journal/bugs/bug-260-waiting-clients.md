# Bug 260: clients that wait collapsed a node for good

**How it showed.** A node was short of CPU for 18 s, under producers that keep up to 512 appends of a stream in flight and never time out. Afterwards it stored
3,000 of 15,000 appends a second and answered the rest with 409, and that only got worse.

**Cause.** It has two halves.

1. The scheduler lets a connection with a small backlog pass its tenant's older requests. A client with a pool of connections spreads one stream's appends over all of them,
   so some passed their predecessors by the length of the whole queue. They were refused once that exceeded the owner's wait of 8 s, or its memory for such appends.
   A wait of 8 s also outlasted the append's lease, so some ended as 429 or `unknown`.
2. A refused append comes back at the end of the queue, behind its producer's later appends. Each of those is refused in turn, and so the stream goes round in laps of which only
   one is stored. The waste makes the queue longer, and the longer queue makes more laps.

**Fix.** The node no longer refuses an append for a gap that its own queue may explain. The append *fell back* into the queue, and was submitted again in its turn. (It now waits at its owner for the same time.)

- The first time, it takes the place that its arrival gives it. That removes the first half.
- After that it goes to the end of the queue, where a retry of its predecessor would be. So one failed append starts no laps. It is refused when a whole queue has gone by without progress.
- While over 256 of a tenant's appends for each thread are more than a second ahead of its oldest request, none of its connections passes. That bounds their memory.
- The owner's longest wait is 6 s, which is within the lease.

**Options.** One node of one thread was held to 22% of a core, and to a third of that for 18 s, under `freshet-lab bench steady --rate 2600 --streams 4000 --tailers 400 --zipf 0.6`.
The small scale kept other programs on the machine from deciding the result. One run each, all with the wait of 6 s:

| | Stored a second, 20 s after the cause | 55 s after | 409s a second then |
|---|---|---|---|
| Nothing else | 1,025 | 422 | 2,471 |
| 429 for a gap of 32 or more, with the queue's delay as its `Retry-After` | 1,358 | 771 | 1,670 |
| **Falling back** to its own place | 3,165 | 2,706 | 0 |
| Both | 3,884 | 2,615 | 0 |

We had expected the 429 to be the cure, since a producer that pauses sends its appends in order again. But most streams are too slow to get 32 behind before the node is lost. Beside falling back
it was never given, so the last two rows differ only by chance. It would also make npm's producer lose records that a 409 does not, so it was not kept.

**The first fix was not enough.** It fell back only once, and counted only the appends that had already done so. At full size, on a quiet machine, the node had one thread, a core and 2 GiB,
and two busy loops shared that core for 18 s. The load was `freshet-lab bench steady --streams 25000 --tailers 4000 --zipf 0.6`.

| | Offered a second | Stored a second, 36 s or more after the cause, in each run | Most 409s a second |
|---|---|---|---|
| Before | 19,000 | 1,921; 1,839; 2,332 | 17,400 |
| The first fix | 19,000 | **2,728**; 19,061; 19,082 | 16,264 |
| As above, on a busy machine | 17,000 | 17,164; 16,859 | 14 |
| The same | 19,000 | 19,981 | 3 |
| The same, but the loops run for 36 s | 17,000 | **1,041** | 15,292 |

**Tests.** The three in `crates/node/tests/cluster/overload.rs`.

## The last row: handshakes waited in the queue

We had blamed receive queues that overflow, and so lose the order. That was wrong. At a small scale the collapse came with 1 to 3 MB in them, and it came just the same with their limit taken away.

**Cause.** While no connection of a tenant may pass, or the tenant lacks memory for requests, a *new* connection waited in the queue too, once for each step of its handshake. A client opens one when its others are full.
The requests that wait for it are then overtaken, in the client, by later ones that get a place on an old connection. So the rule that was to keep the order destroyed it, and the appends that fell back kept that rule in force.

**Fix.** A connection that has had no request is read at once, within the usual credit. The test is `a_handshake_does_not_wait_behind_its_tenants_requests`.

One node of one thread and 400 MiB, without tokens, was held to a quarter of a core, and to a third of that for 48 s. The load was `bench steady --rate 2400 --streams 4000 --tailers 400 --zipf 0.6`, on a development build and a busy machine.

| | Runs | Stored a second, a minute after the cause | Refused a second |
|---|---|---|---|
| Before, with a cause of only 36 s | 1 | 1,003 | 944 |
| Receive queues without a limit | 1 | 1,851 | 1,855 |
| A producer that is told of a gap twice for one append gets 429, with a whole lap as its `Retry-After` | 3 | 2,023 to 2,194 | 1,046 to 1,806 |
| **Handshakes pass** | 1 | 2,406 | 0 |
| Both | 3 | 2,313 to 2,401 | 0 |

In all four runs with the fix, the backlog was gone 24 s after the cause. The pauses added nothing to it, and were not kept.

## After 45 s

The review of `72a49042` held a node short of CPU for 45 s. Its goodput fell from 19,000 appends a second to about 1,000, and stayed there. Six things put appends out of order, and nothing ever put them back.
The first three were found by logging a real node's pools and queues. A model on a paused clock had shown only the others.

| Cause | Fix | Test |
|---|---|---|
| A new connection's first token raised the limit of the poll that read it. So a piece of each new connection passed the whole queue, and held memory for that long: 2.4 MB for each second of queue. | That poll reads no more. | `a_new_connections_first_token_lets_no_backlog_pass_its_tenants_queue` |
| Once such appends had filled the memory for requests, all connections left the queue for CPU, and took turns at memory. The node then had no order at all, and did not even see a queue. | They wait for memory oldest first, and that wait counts as the queue. | `backlogs_that_wait_for_memory_are_read_oldest_first` |
| The receive queues were full after 15 s. What stayed in the sockets was dated by when it was read, up to a whole queue late. The collapse came when the queue's front reached those requests. | It is dated by its first bytes, and the connection is retired before younger requests join it. | `backlogs_that_have_stayed_in_their_sockets_are_read_oldest_first`, `a_retired_connection_is_answered_and_keeps_its_tails_unless_memory_is_short` |
| An upload that the busy node polled seldom counted as stalled, and was evicted. | While its tenant's queue is long, any byte is progress. | `an_overload_of_producers_with_many_appends_in_flight_ends_once_its_cause_has` |
| A wait for memory ended after 8 s, though the requests that held it were only waiting for CPU. | It goes on while older work is in that queue. | The same |
| An append whose body came a whole queue after its head had 1.5 s left, and ended `unknown` at its gap. | Its time counts from its submission. | The same |

Order can still be lost, as when a connection breaks. Only the client has the memory to sort its backlog, and it does so when it stops sending. So after 20 s of overload, a refused producer is paused
by a 429, for at least the length of the queue, and its later appends are refused unread. The test is `producers_whose_appends_a_long_overload_has_shuffled_work_off_their_backlog`.

These are single runs of the review's script `storm.py --rate 19000 --clients patient --hold 45`, on one release node of one thread. That load took about 90% of its core. Each row includes those above it, unless it says otherwise.

| | Stored a second, 10 s after the cause | 50 s after |
|---|---|---|
| `72a49042` | 1,000 | 800 (at 40 s) |
| The last three fixes, pauses, and dating by the first bytes | 1,300 | 1,100, since no pause ever began |
| The wait for memory in order | 5,200 | 6,200 |
| A new connection does not pass | 4,900 | 4,100 |
| No pause is shorter than the queue | 2,200 | 20,000. At 18,000 a second it collapsed again 65 s after the cause. |
| The same without the dating | 2,100 | 12,700, and 5,600 soon after |
| Instead, a connection that brings an append before its predecessor rests until that has been read (not kept) | 3,900 | 11,900 |
| Retiring, but a socket that runs empty loses its date (not kept) | 2,900 | 21,900 |
| **Retiring,** at 18,000 a second | 23,800 | 15,700, as connections were evicted |
| **A retired connection with only tails left is closed if memory is short** | 21,400 | 21,700 |

With all of them the node stored 18,800 or more in every 5 s of the two minutes after the cause, and the script gives `harm: 0`. At 16,000 a second, its queue was gone 85 s after the cause.

**The cost.** Behind a long queue, a client with a large backlog opens about one connection a second, and its tails may have to resume. A paused producer can be told to wait for minutes, and its tenant's small connections wait in line meanwhile.
A stream whose TTL was shorter than the pause could expire in it, which became [bug 530](bug-530-clients-that-are-kept-away.md).
npm's producer loses records on a 429, so only a gap of five or more gets one, which takes a `maxInFlight` above its default. An append with a producer pays a few more atomic operations.

## What is left

The backlog drains only with the CPU that the load leaves. After 45 s at a third of a core, a load of 90% needs minutes.

Up to 2% of the appends were still refused in the last run, and their producers paused. The likely cause is that `GOAWAY` fails the requests that have not left their client, which then come again behind later ones.

A client that ignores `Retry-After` is never paused, so its laps go on if they begin. Batch calls are not paused either.
