# Bug 214: without the database, a very slow store fails writes with deadlines

**How it shows.** Found by a trial that attacked the last fix of [bug 23](bug-23-retention-before-acknowledgement.md). With the database away and 3 s for each request to the store, all 30 appends to streams with a TTL got 503.
At 2.5 s, 14 did. Before that fix, or without a TTL or retention, all succeeded. Nothing is lost.

**The cause.** Such a batch waits for a newer receipt, and four round trips take longer than a call may.

**The fix.** No batch is held any more, because [a recovery renews every write](bug-23-retention-before-acknowledgement.md#the-rule-for-a-failover) without being told any time.
Merely to stop waiting after some seconds would have brought bug 23 back for the slowest receipts.

**The test** is `writes_with_deadlines_go_on_without_the_database_though_each_put_takes_three_seconds`.
