# What an append and a reader cost, and why a batch is not eight times cheaper

All of this ran on a virtual machine of 32 cores that was shared with builds and fault tests, at load
averages from 12 to 260. One binary's CPU per append varied by half from minute to minute, so most
comparisons ran the binaries side by side on the same 12 cores. In the tables, the figures in one
position of a column's rows were taken together. CPU-seconds per million are given as µs.

## Where it stood at first

Later figures are in [a second round](#a-second-round) and in [fan-out.md](fan-out.md).

| | Target | Measured | |
|---|---|---|---|
| At the owner, over a bare server | 2 | 2.22, 2.13, 1.85, 1.86 | on the line |
| Relayed | 3 | 1.89, 2.15, 1.80, 1.80 | met |
| A batched record, over a request | 0.125 | 0.22, 0.30, 0.23, 0.23 (10 to 11 µs) | **missed** |
| 120,000 appends/s on 4 cores | | taken, at 25 to 30 µs; p99 of 0.7 to 7.5 s | no room to spare |
| 120,000 creates/s on 4 cores | | taken, at 28 µs; p99 of 372, 442, 505 ms | met |
| A waiting reader | 8 KB | 3.1 to 6.1 KB | met |
| 10,000 SSE readers, first to last | 50 ms | medians of 42 and 46, worst 80 | on the line |
| The same, half of them long-polling | 50 ms | medians of 74, 151, 156 | **missed** |
| Other streams' p99 meanwhile | 1.1 | SSE 0.93, 1.06; half long-polling 1.18, 1.44, 1.57 | **missed** with long-polls |

The first three rows are `bench cpu --warm-up 1s --duration 5s`. The others are `bench steady
--tailers 0`, `bench creates` and `bench fanout`, with `--nodes 1 -- --threads 4` and the node pinned
to four cores that it did not have to itself. A node that falls behind shows it in latency, not in the
rate, which counts what was due. When others took most of those cores, the run failed: retries piled
up, the node's own uploads and queries timed out, and appends stayed unacknowledged for 30 s.

## The profile

A request, on a saturated node: hyper, h2 and HPACK 26%, the node and the rules 15%, `memmove` and
`memcmp` 13%, the kernel 12%, tokio 11%, `bytes` 5%, our HTTP code 3%, checkpoints 2%, and the
allocator and the rest 13%. No function of ours has more than 3.2%.

A batched record (14 µs in that run, with mimalloc): checkpoints take 18%, the kernel 16%, `memmove`
9%, the allocator 8%, `take_up` 5%, `memcmp`, `Relay::submit` and `Relay::receive` 3% each, and
`announce` 2%. In the functions that we looked into, most samples fall on the first touch of a table,
a stream or a free block, or on the lock that follows one: they wait for memory. Each record of
`bench cpu` goes to another of 10,000 streams, and looks up its name five times: twice in the relay,
to be decided, to be announced, and after its checkpoint. Clocks take 0.7%, and encoding less.

An eighth of a request is about 5 µs. With 100 streams a record costs 6.0 µs, and with 20, where an
append holds ten records, 4.8. So even with little left to do for each record, 20,000 records a second
barely pay for a node's 50 PUTs, its checkpoints and its wake-ups. Doing away with some of the lookups
would not meet the target at this rate, and we did not try it.

## What was tried

| One node at 25,000 appends/s | µs | |
|---|---|---|
| Unchanged (mimalloc) | 26.3 25.4 23.9 30.0 34.2 | |
| Fat LTO and one codegen unit | 25.0 22.7 24.7 28.1 33.0 | 4.5% less; kept later |
| The six small changes below | 25.8 24.1 24.9 28.9 32.9 | 2% less; not kept |

The build with LTO took 7 minutes, half of it in the last step, which every change would repeat in
place of 20 to 50 s.

Four of the small changes were aimed at batches: comparing names by address first, sorting a
checkpoint by hash alone, taking local answers 256 at a time, and postcard's `to_extend`. A batched
record cost 11.0, 9.8, 7.8 and 8.8 µs with them, and 11.4, 10.1, 8.1 and 11.6 without: 3% but for one
run. The other two boxed the handler's future and kept offsets out of HPACK's table.

**Huge pages matter more than any of that,** as they would for code that waits for memory.

| The same load | µs |
|---|---|
| mimalloc, which asks for huge pages | 32.8 36.9 37.6 37.9 |
| jemalloc, which does not | 36.1 39.7 41.3 41.2 |
| jemalloc with `_RJEM_MALLOC_CONF=thp:always` | 32.4 37.0 37.5 37.4 |

With mimalloc the owner's ratio was 1.57 to 1.72 in four runs, and 1.72 to 2.22 in three more with four
clusters on the 12 cores. With that setting, 120,000 appends/s had a p99 of 171 ms in the one run that
had the cores to itself (7.5 s in one that did not). They became the default, and were given up again when
longer runs showed no gain (`memory-under-load.md`).

## Readers

**Memory.** `bench fanout` once reported 18 KB a reader on three nodes of 32 threads. Most of that was
each thread's first huge pages: it fell to 9 KB with five times the readers, and to 7 KB without huge
pages. The benchmark now reports what the second half of the crowd adds to the first. With one reader
on each of 50,000 streams, SSE took 4.2 KB and a long-poll 3.1 KB (mimalloc, one run each).

**Writes.** The kernel was 36% of an SSE fan-out, and h2 makes a system call for every frame of 256
bytes or more. Telling it at first that the socket has no vectored writes raises that to 1 KiB.

| µs a delivery | Records of 80 to 120 bytes | Mixed sizes |
|---|---|---|
| Before | 8.5 8.1 6.8 | 9.9 9.4 8.3 |
| Gathered (kept) | 7.7 6.0 7.4 | 7.5 6.6 6.6 |
| Also one timer for a whole response (not kept) | 6.6 7.3 6.1 | 7.4 6.6 6.9 |

Two earlier rounds, one binary after another, showed nothing: 5.5 and 9.5 before, 7.8 and 7.6 after.

**Long-polls** cost about 16 µs a delivery, since each is a whole request, and their profile is that
of any request. 5,000 of those and 5,000 events are 115 ms of CPU, or 29 ms of four cores with nothing
else to do. But the first readers are back with new requests while the last still wait for their turn.
We suspect that this is what stretches the spread and delays other streams, and have not shown it.

## A second round

`bench cpu --warm-up 1s --duration 10s`, with everything on eight cores of the same machine, in
alternating runs. Neither binary asks for huge pages.

| µs | `7a4590c` | `e074754`, with LTO |
|---|---|---|
| The bare server | 28.7, 28.0, 21.1 | 27.1, 21.4, 19.3 |
| At the owner | 48.0, 52.0, 35.5 | 29.9, 31.0, 24.8 |
| Relayed | 39.9, 45.0, 37.8 | 37.7, 33.4, 28.1 |
| A batched record | 10.8, 11.3, 9.6 | 12.3, 10.8, 9.4 |
| The same, side by side and with nothing run before | 8.2, 8.1, 8.3 | 7.6, 7.3, 7.6 |
| A batched record, over a request at the owner | 0.23, 0.22, 0.27 | **0.41, 0.35, 0.38** |

So the eighth is further off than it was. A request has become much cheaper, mostly because a
connection and its requests now share a task (`41a16bb`), which does nothing for a batch. The bare
server then still had a task for each request, which flattered the owner's ratio of 1.1 to 1.5. Run in
the same way as a node (`1327093`), it gives 1.88, 1.66 and 1.54. A batched
record is 8% cheaper side by side, and the alternating runs are too noisy to show even that.

**Why it misses.** An eighth is now 3.1 to 3.9 µs. Of a record's 9.5 µs in one profile, the kernel had
18%, the relay 14%, the owner 13%, zstd 13% (once for the log and once for the checkpoint), `memmove`
and `memcmp` 9%, the rest of checkpoints 7%, the allocator 5% and decoding 2%. The kernel and zstd alone
are 2.9 µs. The hottest instructions of ours are single loads of a table's bucket, a stream or its
name, at 1 to 2% each. A record costs 27.5 µs at 4,000 a second and 7.4 at 200,000, so some 2 µs of it
at 40,000 are the nodes' PUTs and wake-ups. With `--streams 20`, where an append holds ten records, it
costs 3.6.

| Tried, side by side | A batched record | Without | |
|---|---|---|---|
| Entries are encoded as they are decided, and kept in pages (`8d5b09d`) | 10.4, 9.9, 10.0, 9.2 | 9.9, 9.7, 9.6, 8.7 | removed in `1be617a` |
| Hashes travel beside entries (`1be617a`) | 9.9, 10.6 | 9.9, 11.1 | kept |
| Fat LTO and one codegen unit | 9.7 | 10.6 | kept |

The first guess was that an entry, which lies in five allocations, is fetched from memory again to be
written, announced, sorted and freed, and that one run of bytes would save a sixth. It cost 4% more,
and 3% more for plain appends, though the nodes were 15% smaller. Encoding moved under the log's lock,
the checkpoint had to decode, and the misses that matter, which are the lookups, stayed.

With hashes beside the entries, announcing reads no name unless the stream is followed, and a
checkpoint looks up each stream once and not for each entry. The gain is within the noise.

LTO also took a plain append from 33.5 to 30.8 and from 40.0 to 36.6. A release now builds in four
minutes on eight cores, and in over two after a change, in place of 20 s. Tests and the simulation have
profiles of their own. These settings have since become the `dist` profile, and `--release` has no fat LTO.

Not tried: letting a batch's items bypass the relay when this node owns them. That could save at most
the relay's 14%, and the relay is what keeps them in order, and sends them again, through a handoff.
