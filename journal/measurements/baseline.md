# The baseline

`4cf0f4d` is the first commit on which everything works end to end: the conformance suite on three
nodes, and a checked load through a kill, a pause, and the death of every node. Later versions are
measured against it.

Both commits were built on one otherwise idle virtual machine (32 cores of an AMD EPYC) and run
alternately, three times each. Three nodes, 50 log PUTs/s for each, the default store.

## At 3,125 appends/s and 3,750 tailers for each node

    freshet-lab bench steady --warm-up 3s --duration 15s -- --threads 4

| | `4cf0f4d` | `5ff7eb2` |
|---|---|---|
| Delivery p50, ms | 90.7, 89.5, 89.3 | 88.7, 92.5, 90.9 |
| **Delivery p99, ms** | **155.1, 149.0, 151.2** | 152.1, 153.6, 150.1 |
| Acknowledgement p99, ms | 155.5, 149.4, 151.4 | 152.3, 153.5, 150.9 |
| One bare PUT's p99, ms | 151.7, 151.0, 150.7 | 150.7, 150.9, 150.8 |
| CPU-seconds per million appends | 246, 190, 220 | 203, 241, 212 |
| PUTs a second | 152.5, 152.6, 152.5 | 152.8, 152.4, 153.0 |
| Resident MiB for each node | 100-117 | 63-70 |

## At ten times that

    freshet-lab bench steady --warm-up 3s --duration 15s --rate 93750 --tailers 112500 \
      --streams 750000 --workers 8 -- --threads 4

| | `4cf0f4d` | `5ff7eb2` |
|---|---|---|
| Delivery p50, ms | 119, 100, 109 | 150, 116, 125 |
| Delivery p99, ms | 304, 335, 523 | 512, 332, 361 |
| CPU-seconds per million appends | 101, 89, 89 | 115, 103, 106 |

So `5ff7eb2` is no faster than the baseline, and under heavy load it takes **18% more CPU**. What lies
between them is mostly fixes for faults and for memory. About half of the loss is known: jemalloc
did not ask for huge pages (`cost-per-append.md`). The rest has not been traced; compressed batches,
fair admission and sliced answers all came in between. This machine also needs more than twice the CPU
for an append that others did, so its four threads were close to full.

## Again, after the work on speed

The same two commands on the same kind of machine, alternating, three runs each.

| | `4cf0f4d` | `6dd4d64` |
|---|---|---|
| Delivery p99 at 3,125 appends/s for each node, ms | 147, 153, 153 | 150, 148, 149 |
| CPU-seconds per million there | 145, 149, 152 | 119, 125, 112 |
| Delivery p99 at ten times that, ms | 155, 150, 155 | 155, 152, 153 |
| **CPU-seconds per million there** | **77.2, 77.4, 74.3** | **59.3, 63.4, 59.0** |

That is 23% less CPU, where it had been 18% more, at the same latency. Measured one at a time, a
connection's requests in one task gave about 9%, huge pages 11% and link-time optimisation 8%.

With forks, tokens, metrics and the rest, at ten times the usual load:

| | `4cf0f4d` | `5fcf550` |
|---|---|---|
| Delivery p99, ms | 153, 154, 154 | 156, 152, 155 |
| CPU-seconds per million appends | 71.9, 73.6, 75.5 | 56.2, 53.4, 61.1 |

Those features were also timed by themselves: two nodes on four cores, 40,000 appends/s and 30,000
tailers, without link-time optimisation, five alternating runs. `5434fcc` used 1.57, 1.49, 1.56, 1.55 and
1.41 cores, and `09b2efd` 1.61, 1.56, 1.59, 1.54 and 1.50: **about 3% more**. Delivery p99 was 148 to 157 ms
before and 152 to 158 after.

## After calls were named in the log

`612ddbf` against `4d7f861`, at ten times the load as above, alternating. Between them, writes came to name
their calls, batches to form series, and SSE events to have IDs. No cost shows beyond the runs' own spread.

| | `612ddbf` | `4d7f861` |
|---|---|---|
| Delivery p99, ms | 155.5, 150.7, 153.3, 152.3 | 153.3, 152.2, 152.4, 153.0 |
| CPU-seconds per million appends | 58.4, 58.3, 58.3, 60.5 | 60.7, 57.4, 60.3, 59.5 |

## The nearest peers

For PicoMQ and s2-lite there are figures, on one node of four cores, with 100-byte records and a store of
30 to 150 ms that failed 0.5% of PUTs. **Theirs are single runs that were not made with this project's
tools**, on another machine and at PUT rates that we do not know, so no command here repeats them. Take
them as a hint, and not as a race.

| | Acknowledgement at 1,000 appends/s, p50 / p99 | Most appends a second |
|---|---|---|
| PicoMQ | 121 / 278 ms | 34,000; 15,600 with producer IDs |
| s2-lite | 150 / 277 ms | 41,000 |
| Freshet, at 50 log PUTs a second | 88 / 152, 91 / 149, 90 / 147 ms | 120,000 with producer IDs, none taking over 268 ms |

Freshet's are from `freshet-lab bench steady --nodes 1 --tailers 0 --rate 1000 --put-failure-rate 0.005
--duration 20s -- --threads 4`, three runs, and from [runs at `--rate 120000`](benchmark-runs.md#from-append-to-delivery).

## Without huge pages

`8c4a536` against `8a08d8e`, at ten times the load as above, alternating. The second of each pair of rows is with
`--warm-up 60s --duration 20s`. [Memory is why](../decisions/memory-under-load.md#it-was-the-huge-pages).

| | `8c4a536` | `8a08d8e` |
|---|---|---|
| Delivery p99, ms | 153, 154, 151 | 152, 154, 153 |
| After a minute | 154, 153, 155 | 157, 153, 155 |
| CPU-seconds per million appends | 63.6, 58.7, 56.7 | 62.0, 61.7, 65.7 |
| After a minute | 60.0, 59.7, 60.5 | 63.2, 60.1, 61.6 |

That is **6% more CPU** at first, by the means, and **3% more** after a minute.
