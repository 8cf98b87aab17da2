# Explaining requests

**Status:** in use.

**The problem.** An append of 1.1 s left no log line, ID or timing, and hundreds of refused listings left no warning. Most of a request's time is spent at its stream's owner,
which may be another node, and which handles a thousand calls for each reading of its clock. Explaining it was to cost at most 2% of an append's CPU.

| Option | Verdict |
|---|---|
| Spans of `tracing` along the path, with the trace's context in each call | An allocation and two readings of the clock for each item and phase. Sampling would avoid that, but a request turns out slow only at its end, and `Server-Timing` is wanted for all. Not built. |
| One message of timing for each group of answers | Fewer bytes. But a group has calls of several flights, cold ones and warm ones, and large answers travel by themselves. Not built. |
| **Six counters of milliseconds in each answer** | Chosen. |

## The design

A call's [counters](../../crates/peer/src/waits.rs) move on with readings that many calls share: one for a submission, a lane's turn, a durable batch, a check and a packet of answers.
The relay keeps only those of a submission's last answer, and takes the rest of that round trip for `relay`. So no two nodes' clocks are compared.

The request's [timeline](../../crates/relay/src/timeline.rs) is local to its future. A handle in `Requester` would have cost an allocation, and a change to every function that copies one.

Headers, log lines and spans are [all made at the end](../../crates/http/src/explain/mod.rs), by the node that answers. So owners know nothing of traces, and the simulation has none.
What that gives up:

- The phases' spans have true lengths, but not true starts, and no span stands for a single GET or PUT.
- A call that is never answered cannot say what it waited for at its owner.

**No stream's name is logged or exported,** since names may be personal and an erasure cannot reach a log. The keyed hash is enough to confirm a suspicion.

**The Rust client's `Error::Refused` has no ID.** Programs match it against constants such as `Error::UNKNOWN`, which a further field would break.

## What it costs

`7b6581b1` and `2bb897f3` ran at the same time, as two clusters on one crowded machine of 32 cores, so that both met the same noise. Tracing was off.
Each command also had `--nodes 2 --tenants 1 --warm-up 3s --duration 15s -- --threads 1`.

| The nodes' µs for an append | Before | After | Mean |
|---|---|---|---|
| Over HTTP/2: `freshet-lab bench steady --rate 10000 --streams 5000 --tailers 5000` | 86.3, 86.0, 92.9, 85.3, 92.2, 89.4 | 88.3, 87.2, 93.2, 87.3, 93.7, 88.8 | +1.2% |
| Batched: `freshet-lab bench delivered --via any --rate 40000 --streams 20000` | 15.8, 16.8, 19.6, 16.2, 17.7, 16.9 | 15.8, 16.9, 19.8, 16.3, 17.6, 17.1 | +0.4% |

A further pair over HTTP/2, under `perf record`, had 2.8% more samples. The counters are six or seven bytes of each relayed answer, which made 2.6% more bytes between zones in the batched run.

**A wrong guess: that unique values in HPACK's table would cost CPU.** `2bb897f3` marked both headers as never to be indexed. Three variants of a later build then ran at once, with the first command above:

| Kept out of the table | µs for an append | Mean |
|---|---|---|
| **Nothing** | 76.8, 77.0, 72.7, 78.2, 75.6 | 76.1 |
| The ID and the timing | 78.5, 75.9, 74.5, 78.2, 75.2 | 76.5 |
| Those and the offsets | 77.8, 76.6, 72.3, 77.6, 76.2 | 76.1 |

The differences are within the noise. A header that is never indexed has its name spelt out in every response, so the marks were removed.

**With a collector that never answered,** a node that traced at its full rate stayed at 43 to 44 MiB for a minute. The CPU of tracing has not been measured.
