# A producer that keeps nothing about idle streams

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
