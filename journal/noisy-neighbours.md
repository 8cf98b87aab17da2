# What a flood does to other tenants, beyond the port

Figures are from a shared and very busy machine, from release builds without LTO, and each is one run.

## Cold loads

Loads of heads passed a fair queue of 1,024 places, and then waited first come, first served for the store's window of 256
requests. So a flood still put four round trips ahead of everybody. Now the window's own queue is round robin by tenant, for
loads, reads and listings alike, and the other queue is gone.

Tenants whose names are mixed share blocks, and so GETs. A queued GET therefore joins the queue of each tenant that comes to
want it, which is priority inheritance. The slowest of eight loads by a second tenant, on the paused clock, with GETs of 30 to
150 ms (`cargo test -p freshet-node --test cluster a_cold_load -- --nocapture`, and the same with smaller blocks):

| The flood | Two queues | One, without inheritance | One, with it |
|---|---|---|---|
| 10,000 loads, each of a block of its own | 418 ms | 154 ms | 153 ms |
| 20,000 loads, of blocks that both tenants want | not run | 2,425 ms | 134 ms |

A smaller limit above the window was not tried: loads that share one block would fill it and leave the store idle.

The old queue also bounded the GETs that were waiting. Now only the pool for waiting calls does. In that test each waiting load
took 3.9 KB in all, in a dev build and with the test's own futures, and was charged 1 KiB at the relay and 1 at the owner.

## Large appends, and a storm of creates

`freshet-lab chaos noisy-neighbour --idle-streams-per-node 100000`, cut down to these two floods, and `perf record` on one node.
The target for the others' p99 is 1.25 times the quiet one.

We had suspected long polls on the live thread: encoding a batch, parsing a batch call, rehashing a table. The profile is flat.
Under the storm no function but `memmove` had over 3.1% of the node. It showed three other things.

1. **The storm made everybody's streams cold.** Heads were evicted by LRU, and a node took some 50,000 creates a second. Within three
   seconds, over a third of the others' appends waited for a GET. Eviction now takes stale streams first, and then those of
   the tenants that hold the most (`owner/serve/eviction.rs`). Weighting a stream's age by its tenant's share, by up to 16 times,
   was tried first, and left a seventh of the appends cold.
2. **A checkpoint takes half of the core.** Either flood makes one due every second or less. For the 0.15 to 0.4 s that it lasts, the
   live thread gets about 42% of the core, which is hardly more than the ordinary clients need.
3. **Large appends switch the carry off.** Their batches do not fit in the 2 MiB that an object may carry, and carried batches fell
   from 24 a second to under 10. Every append then waits for the slowest PUT ahead of it, which [was measured](carry.md) at
   1.4 to 1.8 times the p99 with carry. With one log for all tenants, only a limit on the flood's bytes can mend that.

| Others' p99 over quiet | Large appends | Creates |
|---|---|---|
| Before (`0bb9919`) | 2.68, 2.57, 1.56 | 3.65, 2.84, 2.96 |
| Age weighted by share | 2.05 | 3.06 |
| The same, with 16 MiB of carry | 8.80 | 2.61 |
| **Fair eviction (kept)** | 2.20, 2.36, 2.47 | 2.35, 2.36, 3.00 |
| The same, with the bulk lane at nice 10 and merges at 17 | 1.50, 1.67, 2.23 | 1.28, **32**, 1.05 |
| The same, with only routine checkpoints at nice 10, on a lane of their own | 1.91, 1.40, and a run that **stalled for 4 s** while quiet | 1.91, 2.49 |

A lower priority helps the most, and was not kept. The bulk lane also runs recoveries, which must not wait. Each of the two
variants stalled for seconds in one run, which no run at equal priority did. We did not find out why: other processes shared the
cores, so a starved thread that held a lock is one guess. And the second failed a seed of the simulation's peak suite.

### Pacing the flood at the log

The flood gets every cycle that others leave idle, and then its checkpoints take theirs. So the log now turns back the changes of a
tenant that crowds it (`owner/wal/buffer.rs`), and the relay makes its clients wait. These runs are at full size on quiet machines, and each figure is one run.
In the trials the limits applied to a tenant with over half of the log, and counted entries as they lie in memory.

| Not durable, at most | Awaiting a checkpoint, at most | Large appends | Creates |
|---|---|---|---|
| No limit | No limit | 1.50 | 2.13 |
| 1,500 KiB | 32 MiB | 1.20 | 1.47 |
| 512 KiB | No limit | 1.03 | 1.44 |
| 512 KiB | 8 MiB | 0.96 | 1.13, and 768 of the others' appends were refused |
| 128 KiB | No limit | 1.01 | 1.11 |
| **1 MiB of records, with 3 KiB for each create (kept)** | No limit | 1.05, 1.05, 1.00, **1.87** | 1.16, **1.36**, 1.10, **1.72** |

The two rows that met both targets would hold any busy tenant with a small neighbour to about 5,000 small appends a second on a
node. So the limit counts records' bytes, of which small appends have few, and charges a create for what it costs later. A tenant
that writes alone has no limit, and nor have two that flood alike.

## A crowd without tokens

A connection pays for a read afterwards, and one that is evicted never does. So each new connection got 16 KiB of heads parsed for
nothing. With 64 of those, the others' p99 was 9.1 and 6.6 times the quiet one, and 31 and 7 of their requests failed. Until a valid
token has come, a read now takes 512 bytes (`transport/socket.rs`). The next two runs had 1.4 and 3.8, and no failure.

## What still misses at full size

- **Five subjects together** fail 10,000 to 17,000 of the others' requests, and no append is lost. By arithmetic, not by
  measurement: tails may take 124 MB of a node of 1 GiB, which is 14 MB for each of nine tenants, and each ordinary tenant's 2,000 tails
  take that much. So the ordinary ones are among the heaviest, and give way. At the small size nothing fails.
- **Cold loads** make the others' p99 2.3 to 5.2 times the quiet one. We have not looked into why.
- **Large appends and creates** miss in some runs, and **the crowd without tokens** in all, as above.
