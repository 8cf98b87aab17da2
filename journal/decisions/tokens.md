# Tokens, and bounds on connections

**Status:** in use in part. The tokens remain. [Admission](admission.md) replaced the seats and budgets of connections.

The seats and budgets that are described here have since been [replaced](admission.md).

**Problem.** An append costs a node about 11 µs of CPU, and checking an Ed25519 signature about 50.

**Options.** A shared secret (HS256) is cheap to check, but then every node can mint tokens, and the
claims are still parsed for each request. So keys are public, and a token is checked once. It then sits
in [a cache](#many-tokens), and each connection keeps its own handle on the last one, so that cores do
not share a reference count. What cannot be cached is looked at on each use: the clock, and a flag on
the key that is set when the key leaves the file. A tail has a timer for the same two.

**Cost.** One release node with 2 threads on SQLite and a directory in memory; 300,000 appends of 100
bytes to 1,000 streams from `h2load -c 4 -m 500`. Four runs of each, in turn, on a busy machine.

| The node's CPU for a request | µs | Median |
|---|---|---|
| Before any of this (5434fcc) | 12.0, 9.9, 10.9, 11.3 | 11.1 |
| No keys, no token (bbcb50d, as are the rest) | 10.8, 9.4, 12.5, 12.2 | 11.5 |
| No keys, but a token is sent | 12.3, 11.0, 11.8, 12.9 | 12.1 |
| Token | 11.1, 12.5, 13.3, 12.6 | 12.5 |
| Token and TLS | 11.2, 14.0, 13.4, 13.7 | 13.6 |
| A forged token, so a signature each time (20,000 requests) | 52.5, 53.0, 50.5, 49.5 | 51.5 |

The runs of one kind differ by up to 3 µs. So a token costs something like 1 µs and TLS another, and
whether the plain path got slower cannot be told from this. It gained one header lookup, and a count
of open requests on the connection's own cache line. Counting instructions would settle it, but this
machine has no counters, and both builds crash under callgrind.

**Scopes end at a `/`.** With plain prefixes, a token for `users/1` would read `users/12`. A listing is
refused unless its whole prefix is readable, since a filtered one leaks names through its cursor, and
can be made to scan what it may not show. A batch with one forbidden item fails whole, as it does with
an invalid one.

**What the attacks found**, on a node with `--memory 160MiB`, by its peak resident memory:

| Attack | First try | Now |
|---|---|---|
| 2,560 unfinished headers of 60 KB | 163 MiB, with a seat for each 128 KiB. A connection holds 100 KiB, not 64. | 85 to 98 MiB, with one for each 256 KiB |
| 100,000 SSE tails on 4 connections | 175 MiB, with 32 requests to a seat. A tail holds 7.6 KiB. | 132 to 137 MiB, with 16 |
| 24 endless bodies | 103 to 157 MiB, against a budget of 32. Each body was one buffer that doubled, and the allocator kept the old ones. | 58 to 83 MiB, in blocks of 256 KiB |

A bound on connections alone would have bounded nothing, since one HTTP/2 connection may open 32,768
requests. Hence seats, which both draw on. They do not come out of the node's share of `--memory`, so a
node with full caches and every seat taken can still go over it.

**Records that were read, and that nobody took, were in no budget.** A stalled batch tail is not polled,
so its 64 reads ended unseen, and a batch's reads lay behind any item that waited. Both are now charged
when they end, and let go if there is no room. From `cargo test -p freshet-e2e --test security hoarders --
--nocapture`, in a dev build:

| Attack | Before | Now |
|---|---|---|
| 40 stalled tails of 64 lagging streams | 246 MiB | 52 to 56 MiB |
| 400 batches of 8 reads behind an append that waits 2 s | 204 to 227 MiB | 98 to 115 MiB |

A node-wide count of reads, taken beforehand, would waste none. But a read's size is known only
afterwards, and two stalled clients could then keep every other batch tail from opening.

## Many tokens

The cache first held 8 MiB of tokens' text, which is about 25,000, whatever the node's size. Beyond that, signatures were
checked again and again, and any one subject could flush it. It now has 1% of `--memory` and 12 MiB, and keeps a token's
SHA-256 and its grant, which are counted as about 400 bytes. That is more tokens than the node has room for tails.

One node with `--threads 1 --memory 1GiB`, in a dev build. `h2load -c 1 -m 200 -n 150000 -i URLS` sends reads that take
their tokens in turn, each with a subject of its own. The node's CPU for a request, in µs, in three alternating runs:

| Tokens | `0bb9919` | `903ed50` |
|---|---|---|
| 1 | 13.0, 12.8, 12.8 | 13.2, 13.4, 12.6 |
| 50,000 | 41.6, 40.8, 40.7 | 14.9, 15.4, 15.2 |
| 75,000 others straight afterwards, where 62,000 fit | 60.6, 60.1, 60.4 | 45.1, 45.6, 45.7 |

So the misses were nearly all of it. The last row is poor partly because the 50,000 before it were not yet stale.

Eviction looks at eight entries, and takes a stale one or else one of the tenant that holds the most. These were not built:

- **LRU for each tenant** misses every time once clients that take turns are one too many. Sampling misses under a third of
  the time when they are a tenth too many (a test holds it to that).
- **Fairness without staleness.** Tokens that thousands of small tenants have long stopped using would leave one large tenant
  a 4,094th of the cache.

## The tenants' hash

A tenant was SHA-256 of its subject modulo 4,094, so a few thousand tries found a subject in any victim's slot. It is now
SipHash-2-4 under a key that is derived from the cluster's secret, and is computed only when a signature is checked. The
names' seed would not do, since `/v1/map` gives it out. Whoever may mint for thousands of subjects still fills every slot.

## Answers that grow

Only a chunk's stored size was checked. A record of 8 MiB of line breaks is 48 MiB as an SSE event, and one of control
characters is as much in JSON. Checking the true size would not have been enough: one such event is several times a small
node's whole pool, and would shut every tenant out of it. So an event is encoded 96 KiB at a time, and text whose escapes would
more than double it goes in base64. A token's expiry used to end any live response between frames. It now ends an SSE response
only between chunks, so that no client is left with half an event and an orderly end.

With `--memory 160MiB`, from `cargo test -p freshet-e2e --test security hoarders -- --nocapture`, peak resident MiB in single runs:

| That record of line breaks | Before | Now |
|---|---|---|
| Eight SSE readers that take nothing | 173 | 92 |
| One that takes it all | 132 | 68 |

The price is that a client has 45 to 90 s for each frame, and no longer for the whole event.
