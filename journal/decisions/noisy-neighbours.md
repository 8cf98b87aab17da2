# What a flood does to other tenants, beyond the port

**Status:** in use.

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

Its 401s were never read, and could not be refused, so they overdrew the pool for responses. Everybody's answers then waited for the
next eviction, which scanned 20,000 of them. A 401 now goes without its body once those hold a sixteenth of the pool. And a connection
with many requests open and no valid token counts as stalled at once: in its first second, 32 of the bystander's had been evicted for it.

## Five subjects together

They failed 10,000 to 17,000 of the others' requests. Tails may take 124 MB of a node of 1 GiB, and each ordinary tenant's 2,000 tails
take a ninth of that or more. So the ordinary tenants were the heaviest, and each huge tail of a new subject ended a thousand of theirs.

- One new tail now ends at most 64 requests, unless their tenant holds over a quarter of the pool.
- With the same exception, only a tail of a stream or two closes a connection. Before that rule, two runs still failed 2 and 3 requests.
- Only tails of one stream count towards the half of the pool in which such tails go first. Huge tails had used it up.
- A large body must fit whole, and leave a sixteenth of its pool. Five subjects' stalled uploads had filled that to its last byte.
- A shard's measured load at most doubles in 10 s, so that a flood of 8 s at one stream does not get its neighbours moved.

## Thousands of tasks

Under a flood of cold loads the profile was flat, but a task that slept for 2 ms woke up to 250 ms late. Each load was a task.

| Others' p99 over quiet, under `--variant cold-loads` | Runs |
|---|---|
| A task for each load | 2.3 to 5.2 |
| Each waits for a second scheduler before every step (`dc6665e`) | 3.8, 2.1, 3.2 |
| The same, and tokio looks at its global queue before each task, or each third | 3.0, 2.4; 2.3 |
| **One task for each thread polls them, 64 at a time (kept, `admission/src/executor.rs`)** | 1.12, 1.09, and **3.0** on a machine that then loaded half as many a second |

Timing every poll showed why the scheduler failed. Beyond 256 ready tasks tokio spills into a global queue, and `yield_now` returns
after 61 polls, not behind that queue. So the scheduler made a hundred rounds while one task waited there, and gave each load its
permit as it came out. We had guessed first at one long poll, and then at the interval of the global queue.

## At full size

    freshet-lab chaos noisy-neighbour --idle-streams-per-node 300000

Three runs on machines of 8 cores, whose hosts withheld 1, 6 and 10% of the time. **No request of another tenant failed during a flood,**
but each run missed the p99 of 1.25 times quiet somewhere. The floods that are not listed met it in all three.

| Others' p99 over quiet | 1% withheld | 6% | 10% |
|---|---|---|---|
| Five subjects together | 1.11 | **1.54** | **1.35** |
| Cold loads | **1.42** | 1.14 | 1.07 |
| A crowd without tokens | 1.24 | 1.25 | 1.19 |
| Three connections without a token | **1.31** | met | **1.43** |
| Listings | met | met | **1.70** |
| A storm of creates | met | met | **just over 1.25** |

Of three runs just before the rule on closing connections, one met every target. In another, one of the bystander's listings got a 503,
and we do not know why. A flood still takes every idle cycle of a node's one core, so any time that the host withholds comes out of everybody's.

The read-back at the end got 0, 1,934 and **16,161** 503s, and passed by retrying. Letting a read wait 8 s for memory, and not 3, has not ended those.

## The floods

Each lasts 8 s. Throughout, a bystander reads, appends, lists and opens new connections, and none of that may fail.

| `--variant` | At each node | Besides |
|---|---|---|
| `unread-reads` | 24 long reads whose answers are never taken | |
| `stalled-uploads` | 6 uploads that stop before their last byte | |
| `listings` | 128 listings at a time | |
| `no-token` | 3 connections full of requests without a token | |
| `large-appends` | 16 appends of 1 MiB at a time | |
| `creates` | 16 batches of 1,000 creates at a time | |
| `huge-tails` | Tails up to just under the tenant's part of the memory, and then one more of 10,000 streams | |
| `several-subjects` | 5 subjects, each with huge tails, unread reads and stalled uploads | |
| `crowd-without-tokens` | 1,000 silent connections, and 64 full of requests without a token | The bystander keeps 16 connections that it opens 1 s before their first request. |
| `shared-gateway` | Huge tails, unread reads and 1,500 long-polls on one connection, whose first token is the flooder's | The bystander uses that connection too. |
| `cold-loads` | 16 batches at a time that each wake 1,000 idle streams | The p99 of the bystander's reads of idle streams is within 1.25 times that of the 8 s before. |
| `rapid-resets` | Requests with a valid token that are reset at once | The connection is closed within 50,000 of them. |
| `many-tokens` | 64 requests at a time, which take turns with 50,000 tokens of one subject | |
