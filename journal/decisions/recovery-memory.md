# Recovering a long log

**Status:** in use. New owners now [replay the log](serving-before-the-checkpoint.md), within the same budget.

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

Five nodes fill their logs without the database and are killed, and one node recovers them all. With `--memory 256MiB`
and 96 MiB of log, its peak resident memory fell from 547 MiB to 140
(`cargo test -p freshet-e2e --test faults one_node_recovers -- --nocapture`). These are with `--memory 1GiB` and
553 MiB of log in 2 GiB of objects. Each is a single run on a saturated machine, side by side with a release build
of the server that had no budget:

| Slots in a round | Build | Time | Peak resident memory | Without a budget |
|---|---|---|---|---|
| As many as fit if each is as large as the largest so far | Release, without LTO | 33.3 s | 326 MiB | 12.8 s, 3,393 MiB |
| 512, and then the objects that did not fit, by their lengths | Development | 18.3 s | 446 MiB | 9.4 s, 3,777 MiB |

The first version's slowness had been put down in part to its development build. That was wrong: both servers use
about 8 s of CPU, and the rest is round trips. Objects vary in size with what they carry, so sizing a round by
the largest left most of the budget idle. A long log still takes twice as long as without a budget, since
fewer bytes are in flight. An ordinary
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
heartbeat, are lost, and the listing is late too. Then the shards are served until [the log's audit](damaged-logs.md) stops them.

## Large records

Between nodes of 1 GiB, a failover of large records took longer than with 0.3.0.

    freshet-lab bench large-failover --cores 0 --bandwidth-mb-s 80 --memory 1GiB --rate-mb-s 150 --record-size 1MB --streams 16 --duration 2s -- --threads 4

**We had blamed the reads, but half of the time was uploads.** A trace showed a replay with 11 MB for reading and 5 MB for entries. It could hold 24 MB of runs. Beyond that, each 6 MB was fetched for 0.2 to 0.5 s
and then uploaded for 0.5 s, and nothing was fetched during an upload. With 8 GiB the same happened to four ranges at a time.

| Change, each with those above it | Failover, s | The WAL, MB |
|---|---|---|
| None | 8.9 | 95 |
| A reader without room takes the first object with the next batch, and not the last | 5.3 | 73 |
| A reader of large objects takes three quarters of the budget, and fetches during uploads. Ranges may fill both of their allowances. | 4.8; 7.1 | 73; 99 |
| **Held runs borrow from the cache of blocks.** A seal keeps to half of the budget. | 3.6 | 71 |

Those are single runs on busy cores, with WALs of different sizes, so they show little about the middle rows. Ranges there still went one at a time, since one batch of 6 MB is most of an allowance.

The loan is two thirds of the caches' room that neither indexes nor heads use. A standby can so hold about 15% of `--memory`, and an equal writer's WAL is at most 12%. A busy node lends less, and evicts no head for it.
Its blocks are evicted instead, until 2 s after the runs' commit.

In turns, on six cores of a busy machine:

| | 0.3.0 | `d9c80115` | `7040fd23` |
|---|---|---|---|
| The command above, with 83 to 99 MB of WAL | 7.0; 10.2; 5.8 | 9.0; 6.3; 7.8 | **4.6; 3.6; 2.9** |
| 8 GiB, with `--rate-mb-s 300 --duration 5s` and the default records | 8.2; 4.9; 6.2 | | **3.5; 3.0; 2.6** |
| 120 MB onto a node of 1 GiB, on a simulated clock with 100 ms for each request | | 6.2 | 1.3 |

The last run with 8 GiB was repeated, since the time limit of the series cut it off. With the second command on 14 quiet cores and `--duration 12s`, `d9c80115` took 7.4, 4.5 and 5.7 s, and 0.3.0 5.6, 5.2 and 5.9.

**What stands in the way of 2 s.** The copy of the WAL's end is one object. With 10 and 19 large batches, its PUT took 0.9 and 1.9 s at 80 MB/s, and the recovery waits for it. Parts would need a new format.
A node of 1 GiB has room to fetch one or two objects at a time. A successor with less memory than the writer must still upload what it cannot hold. That case was not measured again.
