# Fewer, fuller turns, on fewer threads

**Status:** in use.

**Decision.** A door whose writes are slow reads its sockets only every 4 ms ([`gathering.rs`](../../crates/door/src/gathering.rs)). A node whose load is light runs its doors, its links and its WAL's writer
as one task ([`consolidation.rs`](../../crates/host/src/consolidation.rs)). A turn fetches its waiting requests into the cache together.

## The problem

With [the door](work-in-turns.md), an HTTP/2 append with its SSE delivery took 53 to 56 µs, and the target was 42. Three nodes took 0.84 core for 8,000 appends a second and 1.8 for 30,000, so half a core did not depend on the load.

We had blamed system calls and wake-ups. These are the counts at 30,000 a second, from `perf stat` and `perf record` on a machine that was busy with other work:

| For each append | `epoll_wait` | `recv` | `send` | `futex`, `eventfd` | Context switches | The kernel's share of the CPU |
|---|---|---|---|---|---|---|
| Before | 0.38 | 0.31 | 0.32 | 0.26 | 0.22 | 19% |

**That guess was wrong.** Four fifths of the time were in user space, spread evenly: no function of ours had 2%. But each took several times as long as it does in a loop. Decoding a request took about 3 µs, and takes 1.3 to 1.9 in memory together with its response.
A request to the store took over 500 µs. A door had about seven appends in a turn, and between two turns its core slept or its task changed cores. So each turn fetched all of the path's code and tables again.
A load that misses the TLB and the cache takes 240 ns on this virtual machine. It has no counters, so the misses themselves are inferred.

**The floor** is the sockets' 5 µs, the owner's and the checkpoint's 10 (a batched append, without its store), and 4 for the store's requests: about 20 µs with these libraries.

## What each change gains

All figures are from a quiet machine of 32 cores, with five loads side by side on six cores each, and three runs of each. The commands are those of [row 2](../../docs/benchmarks.md#cpu-and-throughput), but with 7 s of warm-up, so the rings were in their first lap and
every run had 295 PUTs a second. One binary had the variants behind variables. *Thin* is `bench steady --zipf 0.6 --sizes mixed`, with 3,125 appends a second for each node.

| HTTP/2 and SSE | µs for an append and its delivery | Delivery p50, ms | p99 |
|---|---|---|---|
| Ticks of 1 ms, as before | 65.1; 59.3; 58.6 | 134; 129; 130 | 187; 190; 184 |
| Gathering for 2 ms | 59.2; 51.5; 51.9 | 132; 129; 131 | 191; 182; 192 |
| **For 4 ms** | 56.7; 49.9; 48.2 | 134; 133; 132 | 190; 190; 188 |
| For 8 ms | 50.6; 43.7; 46.0 | 133; 132; 134 | 187; 188; 190 |
| 4 ms, and answers wait for the tick too | 55.6; 49.3; 45.7 | 134; 133; 130 | 191; 191; 186 |
| 4 ms, and both doors tick together | 56.1; 50.4; 48.4 | 134; 129; 132 | 193; 184; 190 |
| 4 ms, with one door | 53.5; 48.7; 44.4 | 133; 132; 133 | 191; 194; 191 |
| 4 ms, with the heap in huge pages (a fifth more memory) | 53.8; 45.0; 46.7 | 132; 131; 131 | 191; 188; 186 |
| 4 ms, with `--threads 1` | 46.5; 39.7; 40.8 | 133; 133; 133 | 192; 193; 194 |

| Other loads | Before | Gathering for 4 ms | p50 before | After |
|---|---|---|---|---|
| HTTP/1.1 | 137; 123; 122 | 110; 100; 98 | 129; 130; 127 | 134; 132; 133 |
| Long-polls | 93; 81; 82 | 88; 77; 73 | 146; 135; 137 | 144; 135; 134 |
| TLS, 1,000 tokens, small clients | 89; 88; 86 | 84; 80; 79 | 150; 141; 141 | 148; 143; 142 |
| Thin | 149; 134; 135 | 126; 106; 117 | 129; 126; 125 | 130; 127; 130 |

**Gathering saves 5 to 19%, and costs about 2 ms** of 130: half of its length. We stopped at a thirty-second of the writes' latency, since latency counts first. So it is off with log buckets, and at a door with under 500 writes a second.
An answer ends the wait, since letting it wait too saves nothing that can be measured. A client that waits for each response, or for a window, would be held to one step in 4 ms. So any such step turns gathering off for a moment.

One thread saved another 18%, which led to the second change. These runs are from another such machine, and all have gathering:

| µs | Each task by itself | Requests' tasks in one | **The WAL's writer too** | Prefetching alone | Both |
|---|---|---|---|---|---|
| HTTP/2 and SSE | 50.3; 49.0; 47.0 | 43.3; 46.0; 45.7 | 44.7; 45.5; 42.4 | 48.7; 47.1; 44.6 | 44.3; 44.1; 40.9 |
| Its p99, ms | 191; 186; 186 | 189; 194; 185 | 189; 188; 187 | 192; 187; 193 | 191; 188; 188 |
| HTTP/1.1 | 87.5; 87.9; 88.8 | | 83.1; 82.3; 84.0 | | |
| Thin | 102; 103; 109 | 100; 103; 103 | 95; 99; 101 | | |
| With log buckets, 9,375 a second | 163; 161; 156 | | 159; 152; 148 | | |
| Its p99 | 33.9; 33.7; 33.8 | | 34.3; 33.6; 33.7 | | |
| Batched, 100,000 a second | 16.3; 15.5; 15.2 | | 15.3; 14.6; 13.1 | | |
| Long-polls | 81.6; 77.9; 82.7 | | | 79.3; 72.4; 78.8 | 78.3; 77.3; 79.4 |
| TLS | 82.4; 84.5; 85.4 | | | | 83.2; 82.0; 84.3 |

**One task saves 5 to 9%, and only while a node needs under half of a core.** That is every standby's lot. It adds nothing to a node's capacity. Long-polls and TLS are above that load here. **Prefetching saves 4%.** It was measured together with a flight's
keeping its spare room, whose copy had 1% of the profile.

Tokio cannot be told to use fewer threads. Blocking its surplus threads was not built: a blocked thread keeps its deferred tasks, and may be the one that should poll the sockets. A runner that the runtime sees as one task has neither fault.
It gets only half of what `--threads 1` saves, probably since the runtime still wakes a second thread to look for work.

The three changes are `042493fb`, `327dd1e1` and `53df69d0`.

**What they cost elsewhere.** Beside 4,000 appends a second, one client's requests in a row took as long as before: 162 ms for an append of 4 MB, 0.3 to 0.4 ms for a preflight, and 5 to 8 ms for a read. A `HEAD` took 6.6 and 7.4 ms, against 5.5 and 6.9 (two runs).
A node that is too busy for one task pays nothing for the wrapper: 17.1, 16.6 and 15.6 µs for a batched append, against 17.0, 16.6 and 15.6. The nodes took up to 40 MiB more in the batched loads, which is not traced.

## Against 0.3.0

These are rows 1, 2 and 7 of the benchmarks, with 0.3.0 and `36fcecf3` in turn. The four loads of row 2 ran side by side on eight cores each, with 135 to 162 PUTs a second. For row 1, both builds ran side by side.
**The machine's host was crowded during the first two pairs,** so the third says most.

| µs for an append and its delivery | 0.3.0 | `36fcecf3` | By pairs | Wanted | p99 in the third pair, ms |
|---|---|---|---|---|---|
| HTTP/2 and SSE | 89.2; 103.3; 86.5 | 44.7; 57.3; 44.9 | 0.50; 0.55; **0.52** | 0.5 | 182; 183 |
| Long-polls | 135.1; 153.3; 133.7 | 77.4; 95.5; 80.5 | 0.57; 0.62; **0.60** | 0.55 | 194; 184 |
| HTTP/1.1 | 153.4; 176.9; 130.7 | 85.4; 109.5; 91.0 | 0.56; 0.62; **0.70** | 0.65 | 181; 184 |
| TLS | Did not end; 132.5, a minute behind; 144.0 | 86.0; 102.2; 84.6 | **0.59** | 0.7 | 219; 190 |
| Batched | 15.5; 20.3; 15.2 | 16.2; 21.1; 16.0 | 1.04; 1.04; **1.05** | 1 | 188; 188 |

**Only TLS meets its limit in the quiet pair.** Long-polls show none of the 9% that the single changes gained. The batched path is 5% dearer than 0.3.0's, and takes a tenth more memory. Neither is traced, and other changes have landed in between.
At 50,000 batched appends a second, `e2e107db` and `b87afa50` could not be told apart.

**Row 7** was stopped after 130 s, on the crowded host. After 55 s the machine was four fifths idle, so the run may only have been slow to set up. At 75% of the load, two runs had a p99 of 240 and 225 ms, at 83 µs for an append.

At `aaa4070e`, on a quiet machine, the whole load ran three times. One run did not end in 200 s. The others took 131 s, had no wrong answer, and cost 67 to 68 µs for an append, which is 17 of the 32 cores.
One had a delivery p50 of 229 ms and a p99 of 482, of which 208 lay outside the nodes. The other had 752 ms and 10 s, of which 9.1 s were `queue`. Neither is traced.
They ended with nine writers and a bill of over $10,000, and 18 to 44 ms of the p99 were `hold`. So writers were probably still being added. Next time, give it a longer warm-up and 300 s.

**`scripts/optimise` still works,** and took 36 minutes on six busy cores. Its build and a plain one, both with gathering alone, ran side by side on those cores:

| µs | `--release` | `scripts/optimise` | |
|---|---|---|---|
| SSE, 15,000 a second | 67.0; 71.1; 69.1 | 50.7; 54.2; 51.9 | 0.76 |
| Long-polls, 10,000 | 126.0; 120.1; 127.3 | 96.6; 91.3; 96.9 | 0.76 |
| Batched, 60,000 | 22.0; 21.5; 21.5 | 17.0; 16.5; 17.1 | 0.78 |

`scripts/release` already uses it, as it did for 0.3.0, so none of the ratios above includes it. The Dockerfile still has only fat LTO.

## What stands in the way

The profile is flat. At 9,000 appends a second, the store's client has 15% of it, sleeping and waking the request threads 12%, and sockets 13%. At 30,000 no function has 2%.
Those near 1% each make the first touch of something cold: a stream's state, a reader's, a slot in a table of requests, or a new allocation. An append passes through about ten such tables on two nodes.
Fewer tables would save more than quicker code. A long-poll could keep its subscription's entry and its allocations from one poll to the next, which would save it about 6%.

## What did not help

- **The program's text in huge pages:** 106 to 111 µs against 105 to 109, at 8,000 a second on a busy machine, for 16 MB more.
- **The heap in huge pages** saves 3 to 10% of a single append, and nothing that can be measured of a batched one. It stays off for the reasons in `allocator.rs`.
- **Gathering in the Rust client** was not built. On 80 machines each producer had about one item for each owner in a call. At the 0.7 items for each cut that this suggests, one call for each cut would save a quarter of that client's calls, and it would have to learn each owner's schedule.
