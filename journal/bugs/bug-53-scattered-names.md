# Bug 53: with real names, a handoff took 20 s

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** One writer had its share of the target load: 4.4 million streams with UUIDs for names, a twentieth of them active, and
28,000 appends a second. When it was paused, or got SIGTERM, its streams were away for 15 to 21 s. The new owner's own idle streams waited too.

**Cause.** A head needs a directory block from each run that knows the stream. Active streams that lie among idle ones need nearly every
block, 46,000 here, and each block was a GET. A node has 256 of those in flight, which makes 2,800 a second. No scenario saw it, because
the lab's active streams were neighbours by name and shared a few blocks.

**Fix.** A lookup that finds two other blocks of the same 256 KiB of a directory on their way fetches
[that whole segment](../../crates/storage/src/lsm/reader/segments.rs), and later lookups share it. That holds for heads, producers and the
extents of a read. Each block is still checked by itself, so a damaged one fails no lookup in another.
The lab's streams now have [scattered names](../../testing/load/src/names.rs), and its last check reads them back in the order of those names.

| The longest wait of a stream that moved | Before | After |
|---|---|---|
| The owner is paused, and one node takes its shards | 16.3 s, and `unknown` until 21.6 s | 6.8 and 7.3 s. In the second run one append of 225,000 still got `unknown`, after 10 s. |
| It gets SIGTERM | Over 10 s for half of them | 1.3 and 1.5 s |
| One of three such writers is paused | About 10 s | 3.5 s |

These are of 480 sampled streams, with release builds on eight cores of a busy machine. Those cores also ran the store and the load.
With scattered names, one run of `chaos failure-at-peak --variant busy` on four nodes kept every stream within 7.6 s. It missed its own
4 s, but other programs had pushed its nodes to 88% of their CPU.

**Test.** `a_handoff_needs_no_get_for_each_active_stream_that_lies_among_idle_ones` counts GETs. Without the fix there are 1,778 for 2,000
streams, and it allows 200. Two older tests need a queue of GETs to show who may pass it, so they turn segments off.

**Cost.** A burst of lookups in one part of a directory fetches and caches up to 256 KiB for what may be only three blocks. Each lookup in a
segment decompresses its block. No format has changed.

**What failed.** At first the decompressed blocks were cached beside their segments. They evicted those, and a pause took 12,000 GETs and not 5,000.
Reading the lab's streams back in the order of their numbers, as before, took over the 45 s that `bursts` allows for its 80,000 streams.
In the order of their names it takes under 10 s.

**What is left.** A handoff now reads the shards' directories about once, so its time still grows with their size. Loads of the new
owner's own streams wait in the same queue, and a drain still goes to the nodes that the balancer picks. Neither was changed, since those
loads now waited for 1.1 s at most. Nodes with under 3 GiB have smaller segments, and were not timed.

**Attempts to break it.** A flipped bit in a segment fails the same lookups as it does block by block (`a_damaged_block_in_a_segment_fails_only_its_own_lookups`). A review
also judged the changed tests:

- The two that turn segments off have the workloads and limits that they had. With segments their queue never forms, and they fail for that reason alone. But then no test showed that a tenant
  passes a queue of segments, so `a_cold_load_does_not_wait_behind_a_flood_of_them_even_for_a_segment_that_both_want` was added. It passes.
- Reading back in the order of names checks every stream as before, and with about the same locality, since the old names ended in their numbers. It does not hide this bug, which shows in the
  writers' waits during a fault, before the read-back. But no scenario now times a cold read of all streams in random order, which is known to be slow.
