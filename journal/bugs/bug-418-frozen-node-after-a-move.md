# Bug 418: a node that was frozen during a move acknowledged appends into the old bucket

**How it showed.** An independent test of the operator's tools found it. The last node froze at its SIGTERM, and the bucket was moved. The node woke, and acknowledged 20 appends that the cluster lacks.

**The cause.** `adopt-copy` sealed that node in the database, and only the copy of its WAL was ever fenced.

**The fix.** With `--same-address`, the command refuses while any shard has an owner. A node that is started on the old bucket fences that owner, and leaves none when it stops.
The command cannot fence the WAL itself, since it has no access to the old bucket.

**The cost.** After a kill, a move takes one more start and stop. `--of-running-cluster` overrides the refusal, since a drill's copy at the original's address looks the same.

**The test** is `a_database_does_not_leave_a_bucket_in_which_an_owner_is_unfenced`. The finder's script ends at the refusal, which it counts as a failed step.

**An independent trial** of the first fix. The move is refused beside a frozen node, and after kills. After the kills, following the message finished it with every record. A simultaneous clean stop is accepted.
