# The Rust client's producer

**Status:** in use.

## It keeps nothing about idle streams

**Problem.** A retry is stored once because it carries a producer ID, an epoch and a counter, and
counters run per stream. A back end writes to millions of streams, and its client must not grow with
them. The server, in turn, remembers each producer ID for as long as the stream lives.

| Option | The client keeps | A stream keeps |
|---|---|---|
| A counter for every stream ever written | an entry per stream, without bound | one ID |
| Evict counters, and take a new ID on return | a bounded table | an ID for each return |
| Evict counters, and ask the server on return | a bounded table, and a round trip before the append | one ID |
| **A new epoch on each return** | **only what is unacknowledged** | **one ID** |

**Decision.** A stream's unacknowledged records form an *outbox*, which ends when it is empty. Each outbox
takes the producer's next epoch and counts from 0. That epoch is above any that the stream has seen
from this producer, so the stream accepts it, and refuses a stray retry from an earlier outbox. The same
rule recovers from a refused append, whose counter would otherwise leave a gap for good.

An outbox has at most 32 appends in flight, counted from its oldest, because a stream remembers the
numbers of that many. So a retry always learns its records' numbers.

**Cost.** `freshet-lab bench cpu`, at 40,000 records/s over 10,000 streams with each record an append
of its own, twice on a busy machine: 12.5 and 9.6 CPU-seconds per million through batch calls, against
42.1 and 32.1 through single requests. That is 0.30 both times, and misses the aim of an eighth. The
profile is flat, and its largest entries are the node's work for each append (deciding, logging,
checkpointing), which a batch does not share.

## A backlog makes its records cheaper

**Problem.** A producer sent a call to each owner every 5 ms, however slow the owner was, and each call retried on its own.
So the number of calls did not fall when a node was behind. With 64 producers, a node of one thread acknowledged a few
thousand records a second, where it can take 200,000.

All figures are from development builds on a shared machine, with more runnable threads than cores:

```sh
freshet-lab bench batched --nodes 1 --rate R --producers P --streams S --warm-up 3s --duration 8s -- --threads=1
```

**A window of calls for each node** bounds them, and what queues behind it is joined. Only names queue. Records stay in their
outbox until a call has room, so an append is made at the last moment and never changes afterwards. How wide? Single runs,
with 10,000 streams unless it says otherwise:

| Calls in flight | p99 at 5,000 records/s, ms | Records/s with 64 producers, of 200,000 offered | Records/s with one producer, 2 million streams |
|---|---|---|---|
| No limit | 152 | 2,600 | 93,000 |
| 32 | 159 | 3,100 | |
| 16 | 176 | 8,300 | |
| 8 | 216 | 46,000 | |
| 4 | 270 | 170,000 | 33,000 |
| 4 to 32, by latency | | 195,000 | 99,000 |
| **2 to 32, by latency** | 151 to 156 | 206,000 | 86,000 |

We expected one fixed width to do, as Kafka's 5 does. But an append here takes 100 ms when all is well, so a narrow window
costs latency and throughput, and a wide one does not help. So a call of over 500 ms halves the window, and a quicker one adds
one. The threshold is a setting. One relative to the lowest latency seen was not tried, since the store alone varies fivefold.

**Before and after,** three runs each, every list in rising order, in thousands. The same node spends 24 µs on a single append,
which is 41 thousand for each CPU-second.

| Producers; offered | | Records for each CPU-second of the node | Records/s | The same two, on a busier machine | |
|---|---|---|---|---|---|
| 1; 5 | before | 47, 48, 51 | 5 | 54, 57, 60 | 5 |
| | after | 47, 50, 53 | 5 | 52, 58, 59 | 5 |
| 1; 400 | before | 129, 130, 141 | 66, 113, 175 | 112, 118, 124 | 29, 32, 40 |
| | after | 181, 185, 264 | 89, 166, 260 | 263, 304, 354 | 50, 75, 87 |
| 64; 200 | before | 11, 11, 14 | 5, 6, 15 | 11, 23, 25 | 3, 3, 7 |
| | after | 185, 203, 300 | 198, 204, 224 | 229, 332, 419 | 32, 97, 121 |
| 512; 100 | before | 3, 4, 10 | 1, 2, 3 | 9, 21, and a run that failed | 4, 5 |
| | after | 138, 155, 223 | 99, 100, 122 | **27, 38,** 234 | **6, 13,** 112 |

In the first set, old and new took turns, and the benchmark counted acknowledgements in order, which may understate a client
that stalls. In the second they ran side by side, counted in any order, with about four threads for each core. The node of
these runs still refused what would wait 1.6 s for a core.

**The two bold runs are not explained.** A window starts at 32 and narrows only when a call has settled, so 512 producers can
send 16,000 small calls before they learn anything, and a call that is refused goes again as small as it was. A slow start would
stop that, at the price of latency after each idle spell. It has not been tried. Against a node that makes its clients wait,
on a quiet machine, four runs of four acknowledged 97,000 to 101,000 records a second, with a p99 of at most 751 ms.

**Retries** stay inside their call and keep its place in the window. Sending them back through the queue, as Kafka does, would
join them too, but needs a second copy of the rules about doubt and order. They draw on one budget for the client. gRPC's and
Finagle's fail a call when it is empty, which would lose records, so ours delays it. A retry that succeeds is refunded, or
10,000 tails would resume at ten a second after a failover.

## A busy node is not a frozen one

The client hung up on a node that left a ping unanswered for 3 s. A node that pushes back by not reading does just that, and
every call on the connection would have been sent again. A longer limit would slow every failover from a frozen node.
So after 1 s of silence the client dials a second connection, and gives up at 2.25 s only if that is silent too. Behind a
load balancer another node may answer it, and then the wait is 15 s.

hyper queues requests beyond a server's limit on streams, where their timeouts would run unsent, and tails never give
their streams back. So the client opens another connection at 1,024. `crates/client/tests/backlog` tests all of this
against a stand-in for a node.
