# Serving before the checkpoint

**Status:** in use.

**The problem.** A recovery read a dead node's whole WAL, uploaded a checkpoint of it, checked that, and only then gave the shards away. That was slow, and it was not safe either:
a failover must wait for no listing, so this was the one checkpoint without [a proof of its uploads](proving-uploads.md) (bug 26). In a flood its upload starved, which is one cause of bug 81.

**The design** is in [the commit protocol](../../docs/commit-protocol.md#taking-over). The recovery commits only the WAL's end. Each new owner replays its own shards' entries, serves, and commits afterwards.

## Where the replayed entries live

Only the last option was built.

| Option | Verdict |
|---|---|
| In the resident streams and the WAL's batches in memory, as if the new owner had logged them | Listings, feeds, eviction and checkpoints would each need to know of batches from another epoch. |
| Logged again in the new owner's WAL | One WAL less to name in markers, but every byte is uploaded before the first append, as before. |
| **In ordinary runs, whose objects are only in memory** | The store's handle answers reads of those keys itself, so no reader of runs has changed. It costs the sorting and compression of a checkpoint before the shards open. |

Those runs get their real IDs at the upload, since each attempt has an ID of its own. So they have no stream objects, which a table would name by ID, and compaction moves large streams out later.

## What the model showed

[The model](../../testing/model/src/takeover.rs) has three owners in a row, each of which may be sealed at any step, with a sweep, a backup and one lost object. It was written before the code, and fails without each of seven safeguards.
Two of them decided the formats: a shard needs a *list* of deferred WALs, and markers must name them. It leaves out the database's loss of commits, which the simulation covers.

## Who reads what

A recovery begins at the prefix in the last heartbeat, so its time no longer follows the WAL's length, and a hedged one costs little. A gap before that prefix is found by the new owners.
They begin on the durable part as soon as they are announced, beside the fences. The announcement follows the recovery's first reads, so that a WAL that crashes its readers does not take the new owners with it.

**The cost.** Each new owner reads the whole WAL for its part of the shards, so a failover's GETs and decoding grow with the number of new owners. A batch that crashes whoever *decodes* it used to stop at the recovery, after seven deaths.
If it lies before the last heartbeat's prefix, it now counts against each shard's adoption by itself.

When many nodes are replaced at once, the shards of each WAL therefore go to as few nodes as balance allows.

## An earlier seal

A node whose heartbeats have stopped is sealed after 1.2 s, if at least two peers report that it does not answer them either. One peer's word is not enough, since that peer may be the one that is cut off.

## What it gains

Real nodes and a stand-in store of 30 to 150 ms, on a machine with over twice as much load as cores. Times are from the fault.

| Fault and load | Sealed | Shards open | Before |
|---|---|---|---|
| Kill, 4 nodes, 8,000 appends/s, three runs | 0.1 s | The slowest probe took 1.0 to 1.1 s | 1.4 s, in one run |
| Pause, the same, two runs | 1.2 s | The slowest probe took 2.1 to 2.3 s | 3.1 s, in one run |
| Pause, 3 nodes, 150,000 appends/s, three runs | 1.2 s | 2.1 to 2.3 s | 3.2 s, in one run |

## At full size

One run each at `db75a769`, with six nodes of one core, on 16 quiet cores. The figures are seconds from the fault. The longest wait is of all clients, those of the hurt node included.

| `failure-at-peak` | Sealed | Recovered | Shards open | Longest unavailable | Target |
|---|---|---|---|---|---|
| `busy`: a kill | 0.14 | 0.68 | 0.93 to 1.09 | **1.45** | 1 |
| A pause | 1.11 | 1.62 | 1.88 to 2.04 | **2.87** | 2.5 |
| A cut | 1.15 | 1.53 | 1.79 to 1.95 | **7.52**, by [the cut node's leases](../bugs/bug-210-cut-off-relay-answered-late.md#changes-to-the-nodes-own-streams) | 2.5 |
| The planned moves after those | | | | 1.07 to 1.19 | 1.2 |
| `third-lost` | 0.22 | 0.64 to 0.69 | 0.93 to 1.15 | 1.65 | 5 |

No healthy node was sealed. After the cut, latency did not return to normal, and shards kept moving for 12 s. They went from six nodes to three, at 65% of the CPU, so writers are no longer removed while they are busy.
Both variants of `many-nodes` were stopped by a time limit before their reports.

**Why a kill is not under 1 s.** It has eight round trips to the store in a row: the reads, the fences, the copy, the marker, the claim, the marker's read-back, cold heads and the first batch. Most wait for the slowest of many requests, which is 150 ms here.
With the seal that is 1.3 s.

- *The marker beside the first batch* would save about 0.15 s, which is not enough. A writer has one WAL, so the acknowledgements of all its other shards would wait for that marker too. It was not built.
- *Planned moves by a deferred WAL* were not built either, since they meet their target.

**Busier writers.** Under `bench target --scale 0.04`, on four nodes of two threads and a busy machine, the replays took 0.18 to 0.30 s and ended before the markers. The shards were open 0.9 s after the seal, and yet the longest wait was 2.7 s.
The slow requests spent up to 0.7 s on loading heads, and up to 1 s on reads from the store. So the next limit is the cold start of the backlog, and not the WAL.

## Wrong guesses

- The second test of conditional writes seemed able to go beside the fences, which saves a round trip. That reopened [bug 13](../bugs/bug-13-fences-without-conditions.md), and its test said so. It now begins once the first fence is in, and is repeated unless every fence has replaced an object.
- A new owner whose reads of the WAL hung kept its shards for ever, where a recovery would have been hedged. It now releases them after 3 s without an answer. At first it did so even while answers came, and on [a narrow store](../bugs/bug-189-recovery-on-a-narrow-store.md) the shards went round for ever.
- A node that leaves without draining no longer leaves a checkpoint behind. `serve` drains first, so this shows only if that times out.
