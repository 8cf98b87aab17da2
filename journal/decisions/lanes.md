# Lanes: nothing on an append's path is serial for the node

**Status:** in use.

## The problem

A node stopped scaling at four threads, at about 180,000 batched appends a second, and got slower with more. Every append took the WAL's one lock, read
three clocks and changed four shared counters. One task then encoded, compressed, delivered and answered all of them.

Unless a figure says otherwise, it is from `freshet-lab bench delivered --nodes 1 --tenants 1 --warm-up 3s --duration 6s`, with 200,000 streams, all tailed.
Sixteen threads add `--producers 16 --in-flight 400000`. The machine had 32 virtual cores for the node, the generator and the store, and shared its host. Old and new alternated.

## The design

Streams lie in *lanes*, about two for each thread. A lane has one lock for its streams and its own part of the open batch. The thread that brings
a thousand calls sorts them by lane and visits each lane once, whichever is free first. Locks, clocks and charges are paid for each visit, and 32 streams are prefetched together.

- **A cut locks all parts at once.** Cutting one after another would be cheaper, but a feed needs each batch's floor to lie beyond every time in the batch before.
- **The parts are joined in one object,** so the bill is unchanged. Pieces of 256 KiB are compressed on several threads. zstd reads frames in a row as one, so the format is unchanged too.
- **The limits are settled every 16 KiB.** Each thread can pass them by that and one append.
- **Different streams have no order** within a batch or among a packet's answers. One test had relied on that order, and now watches the link.

**A task and a queue for each core** was not built. It would keep a lane's locks in one core's cache, but the streams are in no cache either way. It would also add
a wake-up to every light request, and a thread that has lost its core has nobody to take over ([threads](threads.md)).

## Each step's gain

| Delivered appends a second, in thousands | One thread | Sixteen | p99 at sixteen |
|---|---|---|---|
| Before lanes (`ef31a088`) | 124, 120, 125 | 82, 61, 55 | 7.0 to 7.3 s, acknowledged |
| Lanes (`a7202cd6`) | 213, 124, 176 | 690, 703, 621 | 0.7 to 0.8 s, acknowledged |
| With the next changes to relay, tails and checkpoints (`ff1fe630`) | 242, 182, 168 | 350, 871, 1,043 | 0.5 to 3.0 s, delivered |
| Helper threads and the acknowledger (`a676c2cb`) | 177, 213, 189 | 1,549, 1,402, 1,430 | 0.38 to 0.39 s, delivered |

The last two rows are a second series, on a host that was busier, most of all during the runs of the last row. On a quiet one, `a676c2cb` with a few counters
added gave 1,657, 1,662 and 1,681 on sixteen threads, and in one run each 227 on one and 679 on four.

At first the writer shared out its work on the threads that also build checkpoints, and waited for it. Under load those were never free, so it worked alone, and for
up to nine tenths of its time could neither cut nor see a PUT land. Helpers now have threads of their own, and acknowledging is a second task. The two were not timed apart.

## At a million a second

| `--rate 1000000 --producers 16 -- --threads 16` | p99, ms |
|---|---|
| Quiet host, 50 PUTs a second (the default), acknowledged | 313 |
| The same with `--log-puts-per-s 100` | 233 |
| That with a million streams, delivered, as the host got busier | 242, 1,054, and 1,095 at only 884,000 a second |

A batch is then 1.25 MB, so an object carries one earlier batch and no longer hides a slow PUT. More carry would look good on a store without a limit on bandwidth,
but it would send 60 MB/s several times more, so the limit stays.

## Why sixteen threads give seven times one, and not twelve

- A node of one thread uses about 1.45 cores, since checkpoints and compaction have threads of their own. The node of sixteen used 20 of the 32, beside its generator.
- An append costs 6.4 µs on one thread, 9.9 on four and 12.4 on sixteen. Waits for locks hardly show in the profile. The likely causes are that a record is now decoded, compressed,
  delivered and freed on four different cores, and that virtual cores share real ones. Neither was measured.
- The profile is flat. zstd is about a fifth, since each record is compressed for the WAL, for its checkpoint and for a compaction. `memmove` is a tenth, and finding streams 7%.
- The next serial limit is the acknowledger, which finishes one batch before it begins another. It was busy for two thirds of the time at 1.7 million a second.

## One hot stream

With `--streams 1 --in-flight 50000`, a node took 2,000 to 8,000 appends a second on any number of threads, and the generator sent millions again. Batch calls overtake one
another, and a stream could hold only 4,096 appends that wait for a predecessor. One refusal then refused all behind it. It now holds 65,536, within the same pool of memory.
That gave 302,000 a second on one thread and 319,000 on four, in one run each. The appends in flight limit both, so they do not show the stream's own limit.
With `--latency zero --in-flight 60000 --duration 3s` on a crowded machine, one thread took 267, 257 and 309 thousand a second, and four took 286, 573 and 362.

## Wrong guesses

On a crowded machine, one run without jemalloc's shared arena for large buffers was twice as fast. That was noise. On the quiet host it gave 1,848, 1,742 and 1,718 thousand against
1,657, 1,662 and 1,681, and huge pages gave 1,671, 1,711 and 1,769. Neither is worth what it [costs in memory](memory-under-load.md).
