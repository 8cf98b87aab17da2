# Admission: make clients wait

**Status:** in use in part. The pools, the pacer and the scheduler of ordinary handlers remain. [The door](the-door.md), [one queue](one-queue.md) and [the backlog](the-backlog.md) replaced the slow reading of connections and the receive queue.

Figures are from release builds without LTO, and are single runs unless they say otherwise. The scenarios at peak ran on machines of
8 cores that did nothing else, with `--idle-streams-per-node 300000`. **Several targets are still missed: see the end.**

## The problem

The [last design](refusing-early.md) refused early. But a refusal costs 0.4 of an append, so
[refusals fed themselves](refusals-feed-themselves.md), and the protocol's own producers never retry one. With clients that
wait for ever, one core kept 0.19 of its best goodput. Nothing that a pool had lent was ever taken back, so one token and four
tails stopped every new connection.

## What was chosen

- **A client that waits is read more slowly.** Its backlog stays unparsed, where it costs the node next to nothing.
- **A client that gives up is refused** after 1.5 s. It says so with `Prefer: wait`, or shows it by cancelling.
- **A relay keeps the calls that an owner turns back,** and sends them a window at a time, as TCP would.
- **A pool evicts** what its heaviest tenant has left idle.

The scheduler and the pools are in `crates/admission`, and the simulation runs the same scheduler. The lobby, both tables of
refused streams, the retry schedule and the simulation's own gate are gone. It is **not fewer lines,** as it was meant to be, and the [receive queue](#oldest-first-across-connections) has added 350 to these:
`crates/admission/src` and `crates/http/src/transport` had 1,945 without their tests, and have about 2,950. Waiting needs
eviction, and telling the kinds of client apart needs a count of HTTP/2 frames.

## Where should the backlog wait?

One core, h2load, and from few to very many requests in flight. The worst goodput over the best:

| Design | Goodput |
|---|---|
| Refusing early | 0.19 |
| Read everything, queue it in the node, allow 2,048 streams on a connection | 0.17 |
| A socket waits behind its tenant's queued requests | 0.72 |
| The same, with 32,768 streams | 0.81 |
| The same, with 4,096 streams, and the pools and the pacer (`31b4f10`) | 0.88 |
| Backlogged connections take turns | 0.94 and 0.92; 0.71 while the machine was also compiling |

We had expected the limit on streams to be what matters, since the first trial needed it. It does nothing alone. The waiting
in the socket does the work. The three trials were a few lines each, and were not committed.

## Who is read next?

With every socket waiting in one queue, each got 16 KiB for each round. A connection with a deep backlog then needed hundreds
of rounds, and its streams starved while goodput looked fine. Next, a backlogged connection was emptied in its turn, and only a few
such connections were in the queue at once. `freshet-lab chaos bursts`, in the minute at twice the capacity:

| | `stock`: longest unavailable | `impatient`: accepted over capacity |
|---|---|---|
| One queue; parsing a head costs 2 (`31b4f10`) | 42 s | 0.36 |
| The same; a head costs 8 | | 0.61 |
| Turns, for all backlogged connections at once (two versions) | 20 to 25 s | 0.38 |
| Turns for a few at a time; impatient clients are refused after 1 s | 42 s | 0.67 |
| The same; after 0.5 s, and asked back in 2 s | | 0.87 |
| Longer turns, and `Retry-After` grows with the delay (three runs) | 17.8, 20.1, 22.7 s | 0.50, 0.56, 0.66 |

## Oldest first, across connections

The turns above had three faults. All work began on [one thread](../measurements/benchmark-runs.md#the-highest-throughput-fell). A producer's appends
overtook each other by a whole round, and after a 409 a stock producer waits for a second and a third round. And the node knew neither the age nor
the size of what lay in a socket.

Now an HTTP/2 connection's bytes are moved unparsed into a *receive queue*, with their times of arrival. The connection waits in the scheduler
before each 16 KiB, and its requests do not wait again. We tried six orders in which to serve connections. Each figure is the longest that an ordinary
stream was unavailable, in seconds, in one run of `freshet-lab chaos`. The machines lost 5 to 30% of their CPU to their host for minutes at a time, so only
large differences mean anything. The trials were not committed.

| Order | `bursts`: `stock` | `impatient` | The mix | `busy` | `nearly-full` |
|---|---|---|---|---|---|
| Turns for a few at a time (`fd92cb3`) | 24 | 7.8 | 64 | 5.6 | |
| Oldest first, and nothing else | 23 | | | 6.8, 6.1 | 11.5 |
| Half oldest first, half smallest backlog first | 30 | 78 | 60 | 7.0 | 20 |
| Earliest deadline, up to 7.5 s later for a connection with many requests | 23 | 20 | 24 | 10 | 26 |
| Separate queues for connections with under and over 600 requests outstanding | **1.6**, 9.6, 28 | 7.5, 8.2, 8.1 | 107, 62, 43, 29 | 7.3, 8.4 | 23 |
| The same, by requests that are not parsed yet | 29, 25 | 13, 8.1 | 35, 63, 34 | 4.7, 4.2 | 10.8, 11.9 |
| Six sevenths oldest first, one seventh smallest first (kept) | [See the end](#what-still-misses) | | | | |

Separate queues, as in FQ-CoDel, were the only order under which the ordinary clients ever hardly noticed a burst. But that state is not stable.
One hiccup moves an ordinary connection into the flood's queue, where it fills up and stays. And whatever passes makes the rest wait longer: once they
wait over 8 s, overtaking appends get 409, and a stream needs three rounds. After a failover, where all clients are ordinary, it only lengthened the tail.
Giving the oldest work a larger share once it was 6 s old made that worse, since it squeezed the ordinary clients into the flood's queue too.

A client that gives up still has its connection emptied in one turn. Read strictly in order, all of its requests are too old at once.
It is now refused after 1.5 s, and not 0.5: the queue after a failover lasts a second, and a refusal added 3 s to the outage.

Three causes of refusals had nothing to do with the order:

- **The 503s while reading back** were cold reads that had waited 3 s for memory for their blocks. They now wait 8 s, as everything else does.
- **One record of 1 MB made its tenant dominant** in the WAL, so its small appends were refused for a batch's time, on a quiet node too.
- **The pacer never let go.** A flow ended only if no call came in a whole round, so after one refusal a busy tenant was paced for good.

## A crowd at the door

In `freshet-lab chaos overload`, 6,000 connections ask for a replay and never read it. Honest tails waited up to 6.4 s, in every
run. The kernel's queue of new connections is first come, first served, and moved only as fast as the replays before it
counted as stalled and were evicted.

We first guessed that the replays were waiting for response memory, and refused them when that was short. It changed nothing:
they had their responses, and were holding their connections' buffers. Now, once that queue has stood for half a second, a replay
on a new connection gets 429 and is closed.
The scenario then passed three runs of three: no stream was unavailable for over 1.2 s, and no tail waited over 0.6 s.
Only tenants with many connections are refused. The rule knows a replay by its starting at the oldest record, so a crowd that
names offsets still holds the queue up.

## What went wrong on the way

- **A producer was told of a gap while its first sending still waited in the relay.** The simulation found it (seed 1196).
- **Letting one tenant's change pass another's deferred one reordered a series.** A review found it, and it has a test.
- **Eviction took the oldest holder first,** which is the gateway. It takes the stalled ones first, and then the newest.
- **Closing a connection whose buffers could not grow cut off honest uploads,** 80 of 400, with no answer. It is now read in
  small pieces.
- **Batch calls got a queue of their own, and so were never refused,** even for a client that gives up. They are now admitted
  again when their size is known.
- **Waiting takes memory that refusing did not.** A node of 256 MiB peaked at 261, so the fixed part of `--memory` is now 128 MiB.
  Its worst peak since is 247.

## What still misses

The simulation's peak suite passes: `cargo run --profile sim -p freshet-sim -- --suite peak --seeds 1000`. So does `overload`.
[80 nodes on separate machines](many-nodes-at-once.md#on-separate-machines-it-got-worse) miss by far, and
[`noisy-neighbour`](noisy-neighbours.md) and [`short-store`](store-congestion.md) miss in part. The rest, at `f275ca3`:

| `freshet-lab chaos` | Runs | Worst | Target |
|---|---|---|---|
| `bursts --clients stock`: accepted over capacity | 3 | 1.06 | at least 0.85 |
| The same: longest unavailable | 3 | **22.7 s** | 10 s |
| The same: requests refused | 3 | **861** | none |
| `bursts --clients batching` | 1 | passes | |
| `bursts --clients impatient`: accepted over capacity | 3 | **just under 0.50** | at least 0.5 |
| `bursts`, the mix: stock requests refused | 3 | **5,014** | none |
| The same: longest unavailable, of impatient clients | 3 | **66 s** | 10 s |
| `failure-at-peak --variant third-lost` | 1 | 1.3 s | 4 s |
| `failure-at-peak --variant busy` | 1 | **5.3 s** | 4 s |
| `failure-at-peak --variant nearly-full` | 1 | **26 s** | 10 s |

The impatient runs also offer only 2.0 to 2.6 times the capacity in the burst that should be 3. Two earlier runs of `busy` took
10.2 and 10.4 s. With `impatient` clients alone, `nearly-full` was unavailable for 40 to 104 s in earlier versions, against 62 s
when refusing early, and one of those runs sealed a healthy node.

In the two reports that we read, no stock append was refused during a burst. The refusals are 503s, and in the mix they come
while the lab reads everything back at the end, which also holds up appends for seconds. In one run of the mix that read-back did
not finish in its 45 s. We have not found out why. Large answers that fill the links between nodes are the first thing to look at.

A stock stream that is unavailable for 20 s is not refused. We believe that it waits in its client, behind the other streams of its
connection: at twice the capacity for a minute, half a minute of work has to wait somewhere.

### At `fd92cb3`

Each run had a machine of 8 cores to itself. No healthy node was sealed, and no record that was read was wrong.

| `freshet-lab chaos` | Runs | Result | Target |
|---|---|---|---|
| All 13 of `all`; `surge`; `bursts --clients batching`; `third-lost`; `short-store`, `throttled` and `failovers` | 1 to 6 each | pass | |
| `bursts --clients stock`: longest unavailable; requests refused | 4 | **13 to 31 s; 1 to 5,625** | 10 s; none |
| `bursts`, the mix: the same | 4 | **14 to 57 s; 0 to 1,067** | 10 s; none |
| `bursts --clients impatient`: offered over capacity at 3x | 2 | **2.2 and 2.6** | 2.7 |
| `failure-at-peak --variant busy` | 5 | **4.4 to 7.0 s** | 4 s |
| `nearly-full`; latency did not return to normal in either | 2 | 9.9 and **13.9 s** | 10 s |
| The same with `--clients impatient` | 1 | **65 s** | 26 s |
| `short-store`: `narrow`'s return to normal; `too-narrow`'s p99 | 1 each | **12 s; 2.8 s** | 10 s; 2 s |
| `noisy-neighbour`: others' requests that failed under five subjects | 1 | **12,139** | none |
| `resize`: p99 over quiet while growing | 1 | **28**; 6.7 at `908b7f6` | 1.5 |

Three runs of the mix did not finish reading back in their 45 s, so not all of their records were checked. Six more were given 150 s, as a
diagnosis. They read everything back right, in 38 to 71 s. Letting [cold reads share their memory](many-cold-reads.md) had been our best guess
at the refusals, and did not end them. `resize` may have got worse: one run of each cannot tell.

### With oldest first

Each run had a virtual machine of 8 cores, which lost 1 to 8% of its CPU to its host on average, and up to 30% for a minute. The build had a few
counters added. There was time for fewer than three runs of each. No healthy node was sealed, and no record that was read was wrong.

| `freshet-lab chaos` | Each run | Target |
|---|---|---|
| `bursts --clients stock`: longest unavailable | **24 and 39 s** | 10 s |
| The same: requests refused | 0 and **500** | none |
| `bursts`, the mix: longest unavailable, of impatient clients | **32 and 64 s** | 10 s |
| The same: stock requests refused | 0 and **127** | none |
| `bursts --clients impatient`: longest unavailable | 8.0 and **57 s** | 10 s |
| The same: accepted over capacity | 0.60 and **0.40** | 0.5 |
| The same: offered over capacity, at 3x and 2x | **1.95 and 1.71; 1.73 and 1.53** | 2.7 and 1.8 |
| `bursts --clients batching`, twice; `overload`, once | pass | |
| `failure-at-peak --variant third-lost` | 1.6 and 2.2 s | 4 s |
| h2load on one core, worst goodput over best | 0.82, 0.86 and **0.61**; 0.76 at `fd92cb3` | 0.8 |
| The same, with 128 connections of 2,000: refused a second | **130, 4,155 and 2,514**; none at `fd92cb3` | none |
| `failure-at-peak --variant busy` | **4.8 and 8.2 s** | 4 s |
| `nearly-full`: longest unavailable | 6.0 and **10.4 s** | 10 s |
| The same: latency back to normal, at worst | **12 s, and not at all** | 10 s |

So the new order ended the [collapse below capacity](../measurements/benchmark-runs.md#the-highest-throughput-fell), and helped `nearly-full`. It did not cure
`bursts`, and with impatient clients its worse run is worse than any of the turns. Three runs of `bursts` did not read back in their 45 s.

- **`stock` is Little's law.** The excess keeps 200,000 requests outstanding, and the ordinary clients some 60,000 more. At 50,000 a second
  that is 5 s on average, and we measured 8 to 10 s on the slower of the two nodes. Past 8 s, overtaking appends get 409, and a stream needs
  two or three such waits. The profile is flat: no function but `memmove` has over 3.3%.
- **Latency cannot be normal 10 s after that minute,** unless the ordinary clients were spared. A stock stream has five appends in flight, so it
  works off its own backlog at about 13 a second, and the busiest have a thousand.
- **Impatient clients cannot offer three times the capacity.** The excess has one request for each of its streams, and a node learns that a client
  gives up only after the first timeouts, 3 s into the 5. In the long burst, requests that have been cancelled fill the receive queues, for up to 15 s,
  and must still be parsed, because HPACK has state.
- **`busy`** has its shards adopted after 2.3 to 3 s. Loading 15,000 cold streams takes the survivors another second, which leaves nothing of the 4.
- **h2load's refusals are new, and for memory.** It sends thousands of heads before its first body, and each request without a body takes 3 KiB of
  the pool for uploads. The turns let few connections do that at once, and oldest first lets all. That is by reading, and may not be all of it: serving
  such connections before all others, and making them wait while that pool is half full, did not end the refusals, and was not kept.
