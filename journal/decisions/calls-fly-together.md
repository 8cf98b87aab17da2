# Calls fly together

**Status:** in use.

**The problem.** The relay made a separate object of every item of a batch. Each had a channel, a box, a charge and an entry in a table of queues by stream. Each read the map,
the table of peers and the clock, and took its link's lock. Its answer found all that again by hash. The local owner's answers also passed through one task, which capped a node.

**What the queues were for.** They keep a stream's order when a call has to wait or to be sent again. While nothing goes wrong they do nothing, since a link is in order already.

| Option | Verdict |
|---|---|
| Keep a queue for every stream with a call in flight, and only take each lock once for a batch | The least change, but it keeps an insertion, a removal and two allocations for each call, in memory that has gone cold by the answer. Not built. |
| No queues by stream at all: order by shard, and scan whole batches that wait | A failover would hold all of a shard's streams for one look-up in the old WAL, and a tenant's flood would be scanned under a lock that all need. Not built. |
| **Flights, with queues only for calls whose order is at risk** | Chosen. |

## The design

A submission is any number of calls: a single request is a submission of one, and takes the same path. It reads the clock and the routes once, and has one *board* for its outcomes.
Each owner's part is one *flight*, with one charge, and goes into the link's buffer under one lock. An answer's serial gives its place on the board, and the request is woken once.
The local owner posts its answers by a function call, on whichever threads acknowledge a WAL batch.

A call is *recalled* from its flight into its stream's queue when it may have to be sent again. From there on the rules are the earlier ones, unchanged.

| Event | Recalled |
|---|---|
| A shard has a new owner or epoch | The calls for that shard, before any call is routed by the new map |
| The link has closed, a flight is overdue, or the node is isolated | All of the link's calls, before another link is used |
| The owner turns an ordered call away | All of the link's calls. Finding only that stream's would take a search for each refusal, whereas each call is recalled at most once. |
| The owner turns a read away, or refers it to a fork's source | That read |

A new call joins its stream's queue only if that has a call which it could overtake. Otherwise a stream with steady traffic would never leave its queue again after one mishap.

Three things had to be added to keep the order, which reading found and no test did:

- A refusal is dealt with under the lock that excludes new flights. Otherwise a later call could fly between the recall and the deferral.
- The local owner's refusals go through a channel, because it gives them under its own locks. While any is in there, answers follow it and are not posted directly.
- The read barrier can refuse a change after a later one has been answered, and that answer has left no trace in the relay. Such a refusal is now `unavailable`, which is not sent again.

## A link's backlog

One task reads a link, and used to decode and decide all of its calls. Now its reads grow while they find a backlog, and each 128 KiB of that gets a thread: first to
check and decode the packets, and then to decide the calls, divided by the owner's lanes. Below that size nothing is shared out, since waking a thread would cost more than it gains.

## Figures

**Flights.** `freshet-lab bench delivered --via any --rate 50000 --tenants 1 -- --threads 2`, on a busy machine. Other changes came at the same time, so these are the shares of `perf record`'s samples
whose innermost frame of ours is in the module, times the nodes' CPU for each append:

| µs for an append, in each run | Before | After |
|---|---|---|
| `relay::calls` | 3.4, 2.8, 2.9 | 1.1, 1.1 |
| `http::batch` | 1.1, 1.0, 1.0 | 0.5, 0.4 |

**A link's backlog on several threads,** with a lock for each flight and submissions of 1,024 items in place of 256. `freshet-lab bench delivered --via any --tenants 1 --duration 8s`, on 26 quiet cores, alternately:

| Thousands of appends a second | Before | After |
|---|---|---|
| 2 nodes of 8 threads, 150,000 in flight | 636, 690, 681 | 686, 687, 712 |
| 3 nodes of 4 threads, 150,000 in flight | 766, 779, 784 | 793, 799, 807 |
| The same with 1,500,000 in flight | 1,001, 1,023, 937 | 1,079, 1,228, 1,203 |
| CPU for an append in the second row, µs | 14.4, 14.7, 14.2 | 14.4, 13.2, 13.5 |

The first two rows are limited by what is in flight, so they show little. The third is an overload, in which goodput rises and no append is refused.

## What is left

Relaying still costs an append two more encodings and decodings, of its call and of its update, and two more trips through the kernel. No change to the relay removes those: a client avoids them by sending to the owner.

**A stock append over HTTP/2 gains nothing,** since it is a submission of one. `freshet-lab bench steady --nodes 3 --rate 20000 --streams 5000 --tailers 5000 --tenants 1 -- --threads 1`, alternately on a busy
machine, took 65.7, 64.3 and 66.5 µs for an append at `67822936`, and **67.8, 68.1 and 68.1** at `b25e2122`. Run once side by side they took 60.9 and 60.2. Its profile is flat, and mostly misses of the cache:

| h2 and hyper | The kernel and tokio | Our HTTP layer | The relay, tails and links | The owner, the rules and storage |
|---|---|---|---|---|
| 28% | 13% | 20% | 11% | about 20% |

So even a relay that cost nothing would leave it at 0.9. Getting to 0.6 would take most of our HTTP layer, the relay and half of the owner as well, or another implementation of HTTP/2.

**One credit window for each owner has not been built,** and the pacer, deferral and the links' reserves remain. A window could replace the pacer only if an owner never refused a call for which it had given credit. But it learns
what a call needs, such as a cold head or a large answer, only when it decides that call. So it would have to queue such calls for each tenant, where the relay does now.
In the overload above, a window would have had no goodput to win back.
