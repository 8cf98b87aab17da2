# The cost of the fixes after 0.3.0

The fixes added a salt to each entry and head, a check of the tokens' lease, a wait for named witnesses, and a second PUT for each run or pack. No fix was timed by itself.

`68a9f1c4` and `3b48578e` were built with `cargo build --release --workspace`, and ran alternately, three times each, with no run discarded. The machine ran nothing else, though its host was shared. It had 32 cores of an AMD EPYC, 128 GiB, PostgreSQL 15 and Rust 1.95. Each cluster had three nodes and the stand-in for S3.

1. `freshet-lab bench steady --json --tenants 1 --warm-up 30s --duration 10s -- --threads 2`
2. `freshet-lab bench delivered --json --tenants 1 --rate 250000 --streams 200000 --warm-up 5s --duration 12s -- --threads 4`

Unlike [the earlier runs](cost-of-the-fixes.md), the first has `--tenants 1`, so that its appends carry a token. **A row is bold if the new median is outside the old range.**

| | `68a9f1c4` | `3b48578e` | Change of the median |
|---|---|---|---|
| 1. Delivery p50, ms | 124.6, 126.1, 124.9 | 125.4, 124.9, 126.5 | +0.4% |
| Delivery p99, ms | 177.2, 179.3, 176.4 | 179.2, 177.7, 179.6 | +1.2% |
| CPU for an append, µs | 155, 189, 165 | 168, 171, 181 | +3.4% |
| **Requests, $ a month** | 2,037, 2,016, 2,029 | 2,047, 2,034, 2,038 | +0.5% |
| **PUTs a second** | 155.2, 153.7, 154.6 | 155.9, 155.0, 155.4 | +0.5% |
| **Bytes between zones for an append** | 253, 250, 251 | 253, 257, 264 | +2.4% |
| **The three nodes' memory, MiB** | 362, 359, 361 | 375, 373, 373 | +3.3% |
| 2. Batched delivery p50, ms | 119.0, 116.7, 113.7 | 117.4, 115.3, 114.1 | -1.2% |
| Batched delivery p99, ms | 195.2, 176.3, 175.4 | 180.0, 177.8, 181.6 | +2.1% |
| CPU for a batched append, µs | 13.3, 14.0, 12.6 | 15.4, 13.7, 12.6 | +3.1% |
| CPU for a create, µs | 7.2, 9.9, 7.9 | 9.6, 9.2, 8.7 | +17% |
| **Requests, $ a month** | 6,072, 6,122, 6,202 | 6,199, 6,243, 6,204 | +1.3% |
| **PUTs a second** | 442.9, 448.9, 453.4 | 453.9, 456.5, 454.6 | +1.3% |
| **The three nodes' memory, MiB** | 1,290, 1,285, 1,319 | 1,341, 1,334, 1,297 | +3.4% |
| The whole machine's CPU in both, s | 221, 250, 230 | 247, 240, 231 | +4.4% |

No run had a wrong answer or a retry.

**Every median of latency and CPU is inside the old range.** Single runs were above it: 126.5 ms at p50, 179.6 ms at p99, and 15.4 µs for a batched append. The old ranges of CPU are 11% to 34% wide, so a cost of a few percent is neither shown nor ruled out. The new median p50 misses the target of 125 ms by 0.4 ms. Two new runs miss it, and one old one.

**Requests, bytes between zones and memory are outside it.** The requests cost more in each pair, though their medians are only $1 and $2 above the old ranges. The first load stays under its target of $2,100.

The runs are too short to price the second PUTs of compaction and stream objects over a cluster's life. The second load's dollars are those of a writer's first seconds. The database was healthy, so the wait for a witness while it is late was not timed. Nor were failovers or large records.
