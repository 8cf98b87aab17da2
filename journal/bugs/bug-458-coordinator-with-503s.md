# Bug 458: a coordinator without shards that got only 503, or had lost the log buckets, stopped every purge

**How it showed.** Found by an independent test of the fix for bug 415. The oldest node had no shards and one of those faults. No purge was confirmed, and deleted records stayed in the bucket.

**The cause.** Such a node is sealed when it reports a stall. A 503 counted as an answer, which is right for a writer, whose stuck WAL shows the fault. And its only requests to the log buckets were listings, whose wait is no stall.

**The fix.** For a coordinator without shards, a 503 is silence. A sweep that has had to skip a log bucket probes them all. As before, another node seals it only if its own probes succeed.

**The tests** are the two `..._holds_up_no_purge` in `crates/node/tests/cluster/partitions.rs`. Both fail without the fix.

**The cost.** One probe for each sweep while a log bucket is down.

**A later independent check.** With 503s, and with hung log buckets, the purge ended and no deleted record was left after a minute.
