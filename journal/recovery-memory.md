# Recovering a long log

**Problem.** While the database is down, each node's log grows to 12% of `--memory`. A recovery held all of a
log's objects with their carried copies, then its decoded entries, then its checkpoint, and one node ran up to
eight recoveries at once. It also waited for a listing, which on a real store can take half a minute.

**One budget,** 12% of `--memory`, is shared by a node's recoveries and its relay's looks into finished logs.
A reader takes half of what is free, so a lone failover has 6%, six can run at once, and the rest queue.
Half of a reservation is for objects, a quarter for a stretch of entries, and a quarter for its checkpoint.
Each stretch becomes a checkpoint, ranked by where it ends, and one commit adds them all.

**Sizes are unknown without a listing.** Reserving the largest possible object for each GET would allow a
handful at once, and an ordinary failover reads about 280 slots in one round trip. So each GET asks for a
range, its share of the reservation. That is usually the whole object. A longer one states its length, and
is fetched when there is room. Putting a slot's own batch first, and never fetching the carried copies, would
save more, but a range cannot show that an upload was torn further on, and sealers must agree on that.

Batches that landed objects cover are in the log whatever the fences find. So the checkpoint that is written
beside the fences is no longer thrown away when data beats one: a second small one follows it.

Five nodes fill their logs without the database and are killed, and one node recovers them all. Single runs on a
saturated machine, in which the old server was a release build and the new one a development build:

| `--memory` | Log | Peak resident memory, before | After | Time, before | After |
|---|---|---|---|---|---|
| 256 MiB | 96 MiB | 547 MiB | 140 MiB | | |
| 1 GiB | 553 MiB, in 2.1 GiB of objects | 3,545 MiB | 346 MiB | 7.9 s | 30.5 s |

The first row is `cargo test -p freshet-lab --test faults one_node_recovers -- --nocapture`. A long log is slower
by design, since fewer bytes are in flight; how much of the difference is the build was not measured. An ordinary
failover has the same round trips as before: the reads, and then the fences beside the upload. The first version
decoded the batches before it sent the fences, which put that time on the critical path.

| From the seal to the recovery's commit, ms, with the two side by side | Release build before | Development build |
|---|---|---|
| Decoding first (`a0e6c62`), eight kills | 332 to 372 | 336 to 580 |
| Fences first, four kills | 316 to 352 | 327 to 378 |

**What is outside the budget.** A reader always takes one object and one batch, however large. It keeps a few
dozen bytes for each slot beyond a lost batch. The relay keeps the names, but not the records, of up to 256
batches for as long as calls wait on them.

## What the listing was for

Its comment said that it only saved time, which was wrong. If a whole window of objects is lost, the fences
fit into the gap, and only the listing showed the survivors beyond. Three things now do that work.

| Evidence | Notices a run of lost objects | Waited for |
|---|---|---|
| The durable prefix in the last heartbeat | That begins before it, *even if nothing survives*, which is new | Always |
| GETs of 32 slots past the end, whatever the window | That is shorter than 32 | Always |
| A listing past those, begun with the fences | Of any length | For a sixteenth of the heartbeat's age |

An ordinary failover has a heartbeat of 0.1 to 2 s, so the listing gets less than the fences take anyway. After
an outage of ten minutes it gets 37 s. What is given up: 32 or more objects in a row, all written after the last
heartbeat, are lost, and the listing is late too.
