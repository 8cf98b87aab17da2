# Bug 260: clients that wait collapsed a node for good

**How it showed.** A node was short of CPU for 18 s, under producers that keep up to 512 appends of a stream in flight and never time out. Afterwards it stored
3,000 of 15,000 appends a second and answered the rest with 409, and that only got worse.

**Cause.** It has two halves.

1. The scheduler lets a connection with a small backlog pass its tenant's older requests. A client with a pool of connections spreads one stream's appends over all of them,
   so some passed their predecessors by the length of the whole queue. They were refused once that exceeded the owner's wait of 8 s, or its memory for such appends.
   A wait of 8 s also outlasted the append's lease, so some ended as 429 or `unknown`.
2. A refused append comes back at the end of the queue, behind its producer's later appends. Each of those is refused in turn, and so the stream goes round in laps of which only
   one is stored. The waste makes the queue longer, and the longer queue makes more laps.

**Fix.** The node no longer refuses an append for a gap of its own making. If older requests of its tenant are still waiting for CPU, the append *falls back*: it takes the place
in the queue that its arrival gives it, and is then submitted again. While over 1,024 of a tenant's requests have fallen back, none of its connections passes, which bounds their memory.
The owner's longest wait is now 6 s, which is within the lease.

**Options.** One node of one thread was held to 22% of a core, and to a third of that for 18 s, under `freshet-lab bench steady --rate 2600 --streams 4000 --tailers 400 --zipf 0.6`.
The small scale kept other programs on the machine from deciding the result. One run each, all with the wait of 6 s:

| | Stored a second, 20 s after the cause | 55 s after | 409s a second then |
|---|---|---|---|
| Nothing else | 1,025 | 422 | 2,471 |
| 429 for a gap of 32 or more, with the queue's delay as its `Retry-After` | 1,358 | 771 | 1,670 |
| **Falling back** | 3,165 | 2,706 | 0 |
| Both | 3,884 | 2,615 | 0 |

We had expected the 429 to be the cure, since a producer that pauses sends its appends in order again. But most streams are too slow to get 32 behind before the node is lost. Beside falling back
it was never given, so the last two rows differ only by chance. It would also make npm's producer lose records that a 409 does not, so it was not kept.

**Test.** `an_append_that_passes_its_predecessor_in_the_nodes_own_queue_is_not_refused_for_the_gap`, in `crates/node/tests/cluster/overload.rs`.

**What is left.** The second half is the client's, and is still there. A producer with a deep pipeline that retries each append by itself, behind its later ones, stays in laps once anything
else has failed one of its appends while the queue is longer than 6 s. So does one whose appends pass each other in different nodes' queues, or in the client. Freshet's producers and npm's do not retry in that way.
