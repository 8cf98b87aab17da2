# The last seeds

At `94424987`, 4 of 20,000 seeds of the simulation failed, and 5 of 5,000 with three log buckets. None lost a record or gave a wrong one. Any later change of behaviour changes what a seed does.

    cargo run --profile sim -p freshet-sim -- --seeds 20000 --from 112000000
    cargo run --profile sim -p freshet-sim -- --seeds 5000 --from 113000000 --log-stores 3

| Seed | How it failed | The cause, as far as it was traced |
|---|---|---|
| 112005330, 113002657, 113002855, 113003947 | A stream was not served within 10 s | All nodes started on a restarted database, after nodes had died during a recovery: [bug 67](../bugs/bug-67-quarantine-and-false-damage.md). |
| 113004375 | A feed did not catch up | [Bug 213](../bugs/bug-213-idle-feeds-starve-another.md). |
| 112004325 | A backup failed, and blamed the cluster | A bit flipped as a run was copied. The check's read of that block was flipped too, and passed, so it must have been the same bit. A later read found the damage. Not fixed. |
| 112004431 | It did not end | A sixth of all PUTs were torn for good, and nodes ended their epochs every 2 s. The scenario waited for a balanced cluster before its rebuild, and never got one. Why so many epochs ended was not traced. |
| 113002432 | A tail waited 2.1 s | It was catching up in chunks of 256 bytes while its shard moved. Not traced further. |
| 112014994 | A tail waited 2.2 s | It began 90 records behind, on a node with 256 KiB, after a log bucket's outage. Not traced further. |

The last four have no test of their own. Another 6,000 seeds, at `987fc017`, showed [bug 211](../bugs/bug-211-records-outlast-their-retention.md) twice and bug 67 twice.

## After the last fix

At `01c5cdf7`, 5 of 20,000 seeds from 114000000 failed, and 3 of 5,000 from 115000000 with three log buckets. Again none lost a record.

| Seed | How it failed | The cause, as far as it was traced |
|---|---|---|
| 114012002, 115000100, 115000675 | A stream was not served within 10 s | Nodes had died during a recovery or an adoption, which then went on shard by shard: bug 67. |
| 114011871 | The same | All nodes started on a restarted database, and one with 256 KiB adopted 70 shards after 7.7 s. Not traced further. |
| 114007037, 114016300 | A record outlasted its retention | All nodes had been stopped, and started with wrong clocks, so the stop counted as skipped time: bug 211. |
| 114017745, 115001002 | A tail waited 2.3 and 2.0 s | Each began at an old record. Not traced further. |

## After the fixes up to bug 229

At `e98aca7c`, 1 of 4,000 seeds from 116000000 failed, and none of 1,000 from 117000000 with three log buckets.
In seed 116002906, which has a rebuild, some old WAL objects and receipts were not collected in time. It lost no record, was not traced, and has no test.

## With the rings

At `32ccb2a6`, the seeds from 400000 to 424999 ran in chunks of 500. Every fifth chunk, from 400500 on, had three log buckets. None of those 5,000 seeds failed, and 7 of the other 20,000 did.
None lost a record or gave a wrong one, in 25 million operations. One chunk never reached the fault `RivalJoined`.

| Seed | How it failed | The cause |
|---|---|---|
| 405093, 408771, 416402, 420204 | A record outlasted its retention | After a rebuild, the first node to start had a slow clock, so 71 to 107 s of the stop did not count: [bug 211](../bugs/bug-211-records-outlast-their-retention.md), which is now an assumption. The check still fails on it. |
| 418621 | The same | The check was wrong. A node died with a deferred WAL, before it had written one of its own. The next owner renewed that WAL's writes, as promised, and served them before its commit. The check expected renewals only after such a commit, or after the recovery of a node with rings. It now also does when deferred WALs are passed on. A review had it narrowed to that. |
| 418932 | Some runs were never collected | The sweep was still under way. The seed gives it five runs to a page, and it had got through 96 pages in 50 s, 79 of them with unused objects. The check is unchanged. |
| 421281 | A tail waited 2,085 ms | It opened just as its shard was closed for a handoff of 21 shards, by a node with 256 KiB and a window of 2. The release came 1.6 s later, mostly for its checkpoint, and the adoption and a cold read took 0.5 s. Why that checkpoint was so slow was not traced. Not fixed. |

Those three were followed with `dprintf` in gdb, between the lines of `RUST_LOG=debug`. That needs no new build. Seed 418621 was not replayed with the mended check, since the node had changed by then.

At `e70fe71b`, 1,000 more ran from 500000. In seed 500296 a record outlasted its retention. After its rebuild, slow clocks had 95 s left out of the cluster's time, as in bug 211.

## With the witnesses

At `d0cd6e6d`, 17,000 seeds ran from 540000000 on, in chunks of 500, and 4,000 more among them with three log buckets. Three of the former failed. None lost a record or gave a wrong one. Three chunks never reached the fault `RivalJoined`.

| Seed | How it failed | The cause |
|---|---|---|
| 540002720, 540014767 | A record outlasted its retention | After a rebuild, the first node to start had a slow clock, so 129 and 88 s of the stop did not count: [bug 211](../bugs/bug-211-records-outlast-their-retention.md). |
| 540006805 | A backup stopped, and said that its store had been swapped | The seed flips bits in many reads. The backup takes two equal reads of the first claim for its true bytes, so the same bit was most likely flipped twice. That comes from reading the code, and was not confirmed. Not fixed. |
