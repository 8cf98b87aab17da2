# Bug 830: a WAL that its new owner could not hold was uploaded one range at a time

**Found by** a trace of [bug 341](bug-341-long-wal-and-slow-listings.md), whose fix the review of `d26fb34c` had shown to be incomplete. The slow failover [of large records](../decisions/recovery-memory.md#large-records) has the same cause.

**The cause.** Listings had nothing to do with it, but for making the WAL long. A node of 256 MiB held the first 22 MB, which it read at 6 to 9 MB/s. Each further range of 0.9 MB took the reader's whole allowance until it was uploaded and read back, for 0.45 s.

**The fix.** Once a range finds no room, a third of the held ones is uploaded too. Their room then takes each further range while it is uploaded, and the reading goes on. A WAL that fits is replayed as before.

These times are on the simulated clock, with about 100 ms for each request:

| Case | Before, s | After, s |
|---|---|---|
| 46 MB after listings of 8 s, onto 256 MiB | 14.6; 16.6; 16.5 | 7.7; 7.8; 8.3 |
| 120 MB of large records, onto 768 MiB | 1.9 | 1.9 to 2.4 |
| Onto 384 MiB | 6.2 | 4.4 |
| Onto 256 MiB | 11.2 | 6.5 |
| Onto 128 MiB | 17.5 | 9.5 |

**What was not taken.** To give every reader of oversized objects three quarters of the budget made the first row 5.9 to 6.7 s, and left the others alone. But a relay's look into the same WAL could then take that share before the replay.
To upload all held ranges would make a WAL that nearly fits cost its whole size in uploads.

**The cost.** A WAL that does not fit has up to 5% of `--memory` more uploaded before its shards open.

**What is left.** The reader fetches about 1.3% of `--memory` in a round trip. So a WAL that is as large as its new owner's memory takes 10 s. Between equal nodes it is at most 12% of that, or 60% while commits wait.

**The tests** are `a_node_that_has_been_busy_throughout_slow_listings_fails_over_in_time` and `a_node_that_can_hold_only_a_third_of_a_wal_of_large_records_takes_it_over_in_time`. Both fail without the fix.
