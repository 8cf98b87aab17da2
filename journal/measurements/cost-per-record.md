# Why a record in a batch call does not cost half as much

The goal was half the CPU for each record of a batch call. **It is missed: a record costs 4 to 6% less.** This follows
[cost-per-append.md](cost-per-append.md). The machine's 32 cores were shared, at load averages of 40 to 160, so only binaries
that ran side by side can be compared. None had LTO.

    freshet-lab bench batched --nodes 2 --warm-up 2s --duration 10s -- --threads 4

## The profile

| % of the nodes' CPU | 40,000 records/s (13.6 µs) | 200,000 (8.3 µs) |
|---|---|---|
| The store's threads, heartbeats, and threads going to sleep | 21 | 7 |
| HTTP, apart from the items | 12 | 5 |
| Decoding and checking the items | 5 | 6 |
| The relay: submitting a call, and finding it for its answer | 17 | 24 |
| The owner: finding the stream, deciding, acknowledging | 20 | 23 |
| Encoding the WAL, of which zstd | 9, 5 | 10, 7 |
| Checkpoints and compactions, of which zstd | 7, 2 | 18, 6 |

**A third of the cost at the benchmark's rate does not depend on the records.** The first two rows follow the PUTs and the calls. At
2,000 records a second the same two nodes used 0.19 of a core, beside two that used 0.45 for 40,000. To halve the total, the rest
would have to fall by three quarters.

**The rest waits for memory.** In `StreamServer::dispatch`, 78% of the samples are on three loads: the table's control bytes, its
bucket, and the stream. In `CallTable::with_queue`, 81% are on the first two. Hashing, clocks and the rules have at most about 1% each. A record
is submitted on one thread and answered 100 ms later on another, and `--threads 1` costs 12% less for it.

## What was tried

| µs a record | With | Without | |
|---|---|---|---|
| The first three below, together | 12.3, 10.2, 11.1 | 12.9, 10.8, 11.6 | |
| The same with JSON, 200 items a call, at the owner | 10.8, 9.5 | 11.0, 9.9 | |
| The same, relayed | 12.4, 11.6 | 13.0, 11.7 | |
| 1. Equal producer IDs share their memory | | | kept |
| 2. A relayed call is encoded without being cloned | | | kept |
| 3. A small append's records lie beside their reference count | 9.8, 9.5, 10.6, 8.9 | 9.4, 9.6, 9.8, 9.1 | removed |
| zstd at level -1 for the WAL and checkpoints | 9.9, 9.3, 9.9, 9.4 | 9.8, 9.5, 10.6, 8.9 | not kept |
| No look-up of subscribers at all, to see the most that skipping it could save | 10.5, 9.9, 10.0, 9.8 | the same | not built |

The JSON rows used a script against SQLite and a directory, since no benchmark sends JSON. We expected 2% from each of the last three
rows, and the runs cannot show so little.

**Not tried.** The relay's quarter is mostly its table of queues, one for each stream with a call in flight. A queue for each link
would be read in order, and streams would need their own only after a refusal or a lost link. That rewrites the code that keeps
changes in order through a failover, for perhaps 15%. Prefetching the next items' streams would hide the owner's misses, but needs
`unsafe`, and a hash table that says where its buckets are.

## Single appends

In `bench steady` at 30,000 appends/s, the relay, the links, the owner, the WAL and checkpoints together have under a third of the
profile, and none of their functions has 1.5%. So no change to them alone can save a quarter. Side by side with `59e74b5`, on three nodes of
two threads, these changes and [fuller packets](../decisions/fuller-packets.md) gave:

| CPU-seconds per million appends | After | Before | Delivery p99 after, ms | Before |
|---|---|---|---|---|
| `bench conversations` | 91.7, 78.8, 81.9 | 99.0, 82.0, 84.3 | 156, 258, 171 | 155, 235, 169 |
| `bench steady --rate 24000 --tailers 28800 --streams 100000` | 57.8, 49.2, 46.6 | 60.2, 50.4, 47.9 | 682, 3,263, 5,141 | 1,433, 3,105, 3,959 |

The load average was 110 to 165, so those latencies are the machine's.
