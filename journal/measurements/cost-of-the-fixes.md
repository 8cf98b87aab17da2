# The cost of the fixes since 0.2.0

Release builds of `72a49042` and `a8c9ce87` ran alternately, three times each, on an otherwise idle machine of 32 cores. The later commit has the fixes of bugs 296, 297, 307, 308, 311 and 390, among others, but not that of 358. No fix was timed by itself.

| | `72a49042` | `a8c9ce87` |
|---|---|---|
| 1. Delivery p99, ms | 176.6, 179.5, 173.8 | 176.8, 177.8, 175.7 |
| CPU for an append, µs | 150, 160, 166 | 137, 143, 176 |
| Requests, $ a month | 2,152, 2,158, 2,145 | 2,141, 2,145, 2,134 |
| 2. Batched delivery p99, ms | 188, 173, 171 | 184, 187, 177 |
| CPU for an append, µs | 13.9, 12.1, 12.8 | 11.0, 12.9, 12.8 |
| 3. Large records: acknowledgement p99, s | 11.1, 5.1, 5.8 | 5.4, 3.6, 3.1 |
| 4. The longest outage after a kill, s | 0.97, 0.90, 0.98 | 1.10, 0.93, 1.05 |

1. `freshet-lab bench steady --warm-up 30s --duration 10s -- --threads 2`
2. `bench delivered --tenants 1 --rate 250000 --streams 200000 --warm-up 5s --duration 12s -- --threads 4`
3. `bench large --bandwidth-mb-s 80 --duration 15s --rate-mb-s 300`. Its throughput was not recorded.
4. `chaos kill --size small`

A failover was slower in each pair, by 0.03 to 0.13 s. The other ranges overlap. [Bug 307](../bugs/bug-307-batches-with-one-copy.md) has the cost on a narrow store. JSON batches were not timed.

## With the WAL's witness

The same commands, with [the witness](../decisions/witness-outside-the-store.md) and the fixes of bugs 341, 342, 358, 426 and 468. Rows 1 to 3 are of `a6f81af4`, and row 4 of `6de23fcc`.

| | `72a49042` | With the witness |
|---|---|---|
| 1. Delivery p50, ms | 122.0, 122.9, 122.6 | 125.8, 125.9, 126.0 |
| Delivery p99, ms | 178.0, 176.6, 175.4 | 178.3, 178.9, 180.4 |
| CPU for an append, µs | 169, 152, 177 | 162, 185, 186 |
| Requests, $ a month | 2,026, 2,037, 2,011 | 2,018, 2,029, 2,008 |
| 2. Batched delivery p99, ms | 185, 173, 187 | 175, 187, 179 |
| 3. Large records, MB/s written | 210, 249, 228 | 277, 232, 257 |
| 4. The longest outage after a kill, s | 0.91, 0.97, 1.05 | 1.14, 1.05, 1.00 |
| The whole machine's CPU in that run, with its database, s | 23.9, 27.3, 27.2 | 27.8, 31.3, 30.8 |

An append takes 3 to 4 ms longer, with a database on the same machine. The database's load was not timed with many writers.

At `a6f81af4`, row 4 gave 2.06, 2.45 and 0.90 s. A recovery there panicked when it dialled a witness, since the compute threads could open no socket. With TLS between peers, they lacked its timer too.
The model, the simulation and the tests on a paused clock had all passed: only real processes have those threads.

## With the fixes of overloads and seals

Commands 2 and 4 at `04e0f661`, which adds the fixes of bugs 260, 426, 464, 472 and 473, among others.

| | `72a49042` | `04e0f661` |
|---|---|---|
| 2. Batched delivery p50, ms | 114.4, 113.0, 115.0 | 115.3, 114.6, 115.4 |
| Batched delivery p99, ms | 179, 181, 179 | 177, 178, 177 |
| 4. The longest outage after a kill, s | 1.09, 1.06, 0.88 | 1.02, 1.02, 1.05 |
| The whole machine's CPU in both, s | 109, 102, 118 | 113, 120, 116 |

An earlier pair of `72a49042` and `d0cd6e6d` gave 12.3, 13.1 and 12.7 µs of CPU for a batched append, against 13.2, 14.4 and 13.0.

## The simulation's margins

Any change to a node sends the simulation's seeds another way, and three of its tests have little margin. None of them was changed.

| At | What failed | What is known |
|---|---|---|
| `a8c9ce87` | Seed 4 of `peak` took 81% of the cores before any trouble, and 80% is allowed. | Seeds 0 to 13 took 76.3% on average, and 75.8% at `72a49042`. An idle timer that the fix of bug 311 had added was then removed. |
| `a8c9ce87` | Seed 19 of bug 71's search had a healthy node sealed on a slow, narrow store. | Not traced. The second copies of bug 307 are a suspect. |
| `04e0f661` | Seed 1 of `peak` took just over 80% of the cores. | Seeds 0 to 7 took 77.5% on average, and 77.3% at `d0cd6e6d`. They differ from each other by up to five points. |
| Two commits that removed idle timers | Seeds 4 and 6 took 80%. Then seed 6 had a p99 of 1 s ten seconds after a slow core, against 0.4 s before it. | The second is not traced. Half as many looks at unhurried keys gave 76.1% on average, but broke two tests of latency and requests, and was undone. The suite passes with one of the two timers removed. That variant was chosen because it passes, so the margin is no wider. |
| A commit that was not kept | Seed 326 of `faults` served a record after its retention. | It looks like bug 211. |

That these seeds pass at a later commit does not show that their causes are gone.
