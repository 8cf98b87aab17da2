# Bug 233: a producer went on behind a record that had failed

**How it showed.** An outage outlasted the patience of a program that appends and then flushes. The records of that time failed, and later ones were stored behind the hole before `flush` could tell.

**The cause.** Streams remember each producer's ID, so a producer was to be kept for the life of a process. It therefore had to forget its failures. That also caused [bug 39](bug-39-flush-hid-failures.md).

| Option | Verdict |
|---|---|
| Halt until a flush has reported the failure, as Rust's `halt_on_failure` did | Another caller's flush lifts the halt. |
| Halt for good, with an ID for each producer | A producer for each request leaves a row in the stream, and shares no call. |
| One dispatcher for a client | A stream's queue would mix content types and settings for its creation. |
| **A handle on a dispatcher that is shared by equal options** | Chosen. The dispatcher is as it was, less its tracking of callers. A client keeps 16, since each may have its own expiry. |

A handle keeps its unsettled records, its worst failure, and the streams that it has halted. Beyond 100,000 of those it halts all. Later records get a code of their own, `halted`, which is not transient, so that no loop retries them for ever.
In TypeScript a record that cannot be encoded halts its stream too, since its caller learns of it late. Two failures halt nothing: that of an `appendAll` whose stream was deleted, and that of a chat's turn, which readers know to be unfinished.

**Under load.** Twenty producers appended ten records a second to each stream for 12 s, with a patience of 1 s, through a proxy that was down for 3.5 s. In the second run one of three nodes was also killed. One run each:

| Streams with a hole | TypeScript | Python |
|---|---|---|
| `67822936` | 1,000 of 1,000 | 400 of 400 |
| Now | 0 | 0 |

**The tests** have "stores nothing behind" and "share their" in their names, in all three clients.

**The cost.** A program that keeps one producer must make a new one after a failure. One record to each of 10,000 streams took these seconds, alternately on a busy machine, with [the second thread](bug-174-closing-from-another-thread.md#a-second-thread) included:

| | `67822936` | Now |
|---|---|---|
| Plain Python | 0.94, 0.96, 1.56, 1.48 | 1.07, 0.93, 1.28, 1.32 |
| asyncio | 0.66, 0.65, 0.82, 0.91 | 0.85, 0.80, 0.82, 0.91 |

A Rust record takes a second semaphore and an uncontended lock. That was not measured.

**An independent check.** Four producers at a time wrote to one stream, in TypeScript and in Python, through a proxy that lost a quarter of the calls and had outages longer than their patience. Each producer's stored records were a beginning of its own, and every number and every certain failure was true.
