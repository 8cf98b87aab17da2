# Refusing early: one bound on memory, and fairness between tenants

**Status:** in use in part. The pools and the fair queue remain. [Waiting](admission.md) replaced the refusals.

The pools and the fair queue remain. The refusals that are described here have since been [replaced by waiting](admission.md).

Figures are single runs on a shared and busy machine, from builds without LTO, unless they say otherwise.

## The problem

`--memory` was a set of bounds that came to more than the whole, and the answers to batches were in none.
Each bound served whoever asked most, so one tenant could have another's requests refused. And a flood waited
in its sockets, where the node could not see its age, its tenant, or that its client had gone.

## What was chosen

Two types, in `crates/admission`, both keyed by tenant. Neither has a quota to set.

- **A memory pool** with the dynamic threshold of shared-buffer switches: a tenant may hold a multiple of what is free.
- **A fair queue** (start-time fair queueing) for whatever can be waited for: processor time, listings, loads of
  heads, and reads from the store. A waiter that is dropped leaves it.

The HTTP port forecasts a tenant's wait from its backlog and the measured rate of service, and refuses on the
request's head. CoDel's own signal, the wait of the request at the front, comes too late for a burst that is allowed
a whole second. Its rule for a standing queue, which cut it to 250 ms after 3 s, [was tried and removed](refusals-feed-themselves.md).

| Removed | Now |
|---|---|
| Seats, rows and tickets; `REFUSED_STREAM` | The pool for connections; 429 without a body |
| Three budgets for bodies, and their exemption for small ones | Two pools, in which small bodies have a higher priority |
| The turnstile, and the refusals of a swamped socket | The scheduler, on a fair queue |
| `Budget`, `Room`, its reserve, and `Seniority` | Pools, in which a refused stream's priority rises |
| The reading room's two queues, and the semaphore for listings | Fair queues |
| A limit on each outbox, whose sum had none | One pool, with each link as a tenant |

`Turns` stays, since it admits nothing: it runs a connection's requests in one task. So does the relay's line of
refused streams, which the simulation's starvation tests need, and the port has gained a table like it.

**Links.** An owner does not queue or refuse what comes over its links, since those calls must keep their order
across a replaced link. The relay refuses instead, when four pings are in flight behind its calls, and only tenants that
hold at least half the average. A full log refuses the same tenants first.

## Memory

`cargo test -p freshet-e2e --test security memory:: -- --nocapture`, peak resident MiB:

| | `--memory` | `5d8d5eb` | Now |
|---|---|---|---|
| 100 unread answers to batches | 160 | 259 | 64 |
| Every pool of the port at once, while writing and compacting | 256 | 410 | 189 |

That test has no peers, so no outbox and no recovery is in it. The shares for checkpoints and compaction follow from
their limits and are not counted byte by byte, and each pool can be passed by one request.

## Neighbours

`freshet-lab chaos noisy-neighbour`. The old server ran at `--size small`, and the new one with
`--idle-streams-per-node 100000`.

| Flood | Others' requests that failed: `5d8d5eb` | Now | Their p99 over quiet, now |
|---|---|---|---|
| 24 unread reads | 24 | 0 | 1.03 |
| 6 stalled uploads | 35 | 0 | 1.06 |
| 128 listings | 381 | 0 | 1.10 |
| 3 connections without a token | 450 | 0 | **1.31** |
| Appends of 1 MiB | 70 | 0 | **1.97** |
| A storm of creates | 0 | 0 | **4.95** |

The last three miss the target of 1.25. They fill a node's one core, and the work that they cause later is scheduled
by nobody's tenant: the shared log, checkpoints, and calls that arrive over links. That is our guess; it was not profiled.

## Bursts

`freshet-lab chaos bursts --nodes 1 --idle-streams-per-node 100000` **does not pass.** We had guessed that a refusal
could be made a tenth of an append. It is about 0.4 of one, with a token over HTTP/2: in a profile, h2, hyper and the
kernel had 46% of the time and the port's own code 9%. If a refusal costs `r` and all of `m` times the capacity is
answered, `(1 - rm) / (1 - r)` is left for appends, which at twice the capacity is a third. So no design above h2 can
both answer everybody promptly and keep 80%. The cost that the scheduler puts on parsing a head chooses between the two.

| Twice the capacity for a minute | Accepted over capacity | p99 of the accepted, s | Neither accepted nor refused |
|---|---|---|---|
| `5d8d5eb`, on three nodes, with LTO | 0.70 | 2.97 | 55% |
| A head costs 2, and an append 25 (kept) | 0.32 | 2.11 | 2% |
| A head costs 5, and a refused connection rests 100 ms to gather more (`13e6af7`, removed in `d2e4f5f`) | 0.10 | 3.00 | 64% |
| The same, and a head costs 16 | 0.39 | 2.95 | 61% |

Reading less does not save the goodput. Requests then grow stale in their sockets, and the node does work whose
clients have timed out. Neither of those two runs had recovered a minute after the burst, where the old server did in 7 s.

**The kept variant has not been shown to recover either.** In its run the ordinary clients overloaded the node at first,
were refused for 25 s, and were then calibrated down to 300 appends a second. A stream was unavailable for 18 s.
The next thing to try is to serve the backlogged connections last in, first out, so that some stay fresh at full speed and
the rest cost nothing. The other is to refuse below h2, on the frames.

## What it costs

`bench steady --nodes 1 --rate 12000 --tailers 6000 --streams 20000 --duration 10s -- --threads 2`, side by side, in
CPU-seconds per million appends: 71.0, 66.8 and 71.4 at `c356f3c`, and 72.2, 68.9 and 73.7 with this and the other
changes up to `3615508`.

## What went wrong on the way

- **The first test of unread batches passed on the old server.** Over HTTP/1.1 the kernel's buffers took the answers.
  It now uses HTTP/2 with no window.
- **Closing a connection that outgrew its memory closed honest ones,** since even refusals take a slot in h2's tables.
  A tenant that is short of memory now has its sockets read 512 bytes at a time first.
- **One listing shut out starving tails** in the simulation (seed 112), once the reserve was part of the same pool.
  A listing now takes at most a seventh.
- **A backlogged link looked dead.** Its packets grew with the backlog, and a peer acts only on whole ones, so it fell
  silent, and calls were held for 7 s where they should have been refused. Packets are now cut at 32 KiB.
