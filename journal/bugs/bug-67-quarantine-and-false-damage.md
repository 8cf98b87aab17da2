# Bug 67: slow takeovers in a quarantine, and false reports of damage

Found in the review of `070fa5e` that listed bugs 1 to 78.

**A hung recovery kept shards away for 17 s.** Once nodes have died during a recovery, it is left to one node until that is overdue, which took 15 s.
For such a recovery it now takes 5 s. The test is `a_suspect_recovery_that_hangs_is_taken_over_within_ten_seconds`. The cost: a WAL that takes
long to crash a node draws in another every 5 s.

**A sealed node that woke logged false damage,** because the new owners had deleted its runs. A read or a compaction now asks the database whether its
epoch is live before it logs or reports damage. The test is `a_sealed_node_does_not_report_damage_when_its_runs_are_collected`. The cost: during an outage
of the database, the log line waits. Clients get their error as before.

**Attempts to break it.** The code was read, and the tests were run again. Nothing was found.

## Open: a quarantine holds innocent shards for 32 s

After seven deaths in a row during one recovery, the next attempt comes 30 s later. `freshet cluster retry` ends the wait at once. The test is
`shards_that_were_quarantined_by_chance_are_served_within_ten_seconds`.

**What failed.** With a first retry after 4 s that test passes, and five others fail: a harmful WAL then kills an eighth node at once, where
[the promise](../../docs/promises.md) is seven deaths and then 30 s of calm.

**No schedule keeps both promises.** Take a WAL that crashes each node that reads it, and a sound one whose readers are killed from outside. After seven deaths the database and the
bucket are the same in both cases, since a node that is killed for its memory leaves no more word than one that loses power. So the cluster must act the same. Only an eighth attempt
tells the two apart. It must come within 10 s in one case, and not for 30 s in the other.

**Not built.** An attempt in a child process could die without its node. But a WAL that exhausts memory would then do so every few seconds for ever, and
in a container that can kill the node too. That is worse than 30 s after seven deaths by chance.

**Fewer deaths can miss the 10 s too,** as 2 of 6,000 seeds of the simulation did. In both, all nodes started on a database that had been restarted, and first gave any running nodes 3 s to claim the bucket.
Sealing their earlier epochs took 2 s more, and those epochs had died during a recovery or an adoption. In one seed the retry then waited 4 s. In the other, the shards were adopted one by one from a slow store.
No fix was built.

**At `d755c3af`** the test's shards are away for 30.6 s, of which 30 s are that promised calm.
