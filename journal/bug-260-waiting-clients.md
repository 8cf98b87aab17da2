# Bug 260: clients that wait collapsed a node for good

**How it showed.** A node was short of CPU for 18 s, under producers that keep up to 512 appends of a stream in flight and never time out. Afterwards it stored
3,000 of 15,000 appends a second and answered the rest with 409, and that only got worse.

**Cause.** It has two halves.

1. The scheduler lets a connection with a small backlog pass its tenant's older requests. A client with a pool of connections spreads one stream's appends over all of them,
   so some passed their predecessors by the length of the whole queue. They were refused once that exceeded the owner's wait of 8 s, or its memory for such appends.
   A wait of 8 s also outlasted the append's lease, so some ended as 429 or `unknown`.
2. A refused append comes back at the end of the queue, behind its producer's later appends. Each of those is refused in turn, and so the stream goes round in laps of which only
   one is stored. The waste makes the queue longer, and the longer queue makes more laps.

**Fix.** The node no longer refuses an append for a gap that its own queue may explain. The append [*falls back*](../crates/http/src/transport/gap_wait.rs) into the queue, and is submitted again in its turn.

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

## What is left

No queue of over 30 s was measured, since the lab's patient clients then take themselves to be stuck. A node with tokens was not measured either. There a new connection has no tenant yet, so it did not wait in this way.

Laps can also begin when a producer's appends pass each other in different nodes' queues. Only a producer that goes on sending while it retries stays in them. With five appends in flight, as npm's has, the node recovers.

**The bug is still open.** The review of `72a49042` held a node short of CPU for 45 s. Its goodput fell from 19,000 appends a second to about 1,000, and stayed there.
`an_overload_of_producers_with_many_appends_in_flight_ends_once_its_cause_has` shows such a collapse on a paused clock, and is expected to fail. There the queue fills the memory for requests, some appends get 429,
and their successors then go round with 409. With five appends in flight the same node recovers, and so it did with memory for the whole queue. The test's producers use HTTP/1.1 and large records, and repeat each append by itself.

**An attempt that is not merged.** Four things put appends out of order. Uploads that the busy node polls seldom are evicted as stalled. A wait for memory ends after 8 s, though it is one for CPU. An append whose body comes a queue after its head
ends `unknown`. And once the receive queues overflow, the age of the rest is unknown. Mending the first three, and pausing refused producers for up to 300 s by `Retry-After`, passed that test, and drained a model with pooled HTTP/2 connections.
In that model, pauses of at most 30 s failed, and so did letting connections pass each other. A real node did not recover in two runs, but other programs left it only half of its core, so they decide nothing.
