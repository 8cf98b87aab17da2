# Bug 341: with slow listings, a long WAL delays its failover

**How it showed.** Found by the review of `72a49042`. With listings of 8 s and 3 MB/s of appends, a failover took 11 to 98 s.

**The cause.** A new owner holds replayed runs in 2.7% of its memory. It uploads each further range, and waits for a listing to prove that, before any shard opens. Slow listings also delay the dead node's commits, so its WAL is longer just then.

**The fix.** A range is served once it reads back, as an ordinary checkpoint is, and only the commit waits for its proof. If that proof fails, the range's entries are no longer in memory.
The owner then ends its epoch, and the next one replays the WAL, which the map still names. So that this stays rare, a replay does wait for proofs in its first 2 s, and repeats an upload whose proof fails by then.

**The test** is `a_wal_that_its_new_owner_cannot_hold_in_memory_is_served_in_time_while_listings_are_slow`. With listings of 15 s, its failover took 109 s before the fix.

**The cost.** Where the store's address leads to two buckets, a long replay can cost its new owner a failover.

**A later independent check.** Its script passes twice, but barely: 9.5 and 9.8 s, with a debug build on a busy machine.

**The rest.** The review of `d26fb34c` measured 11 to 16 s on a busier node. That was [bug 830](bug-830-large-wal-onto-a-small-node.md).
