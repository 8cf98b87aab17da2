# Bug 67: slow takeovers in a quarantine, and false reports of damage

**A hung recovery kept shards away for 17 s.** Once nodes have died during a recovery, it is left to one node until that is overdue, which took 15 s.
For such a recovery it now takes 5 s. The test is `a_suspect_recovery_that_hangs_is_taken_over_within_ten_seconds`. The cost: a WAL that takes
long to crash a node draws in another every 5 s.

**A sealed node that woke logged false damage,** because the new owners had deleted its runs. A read or a compaction now asks the database whether its
epoch is live before it logs or reports damage. The test is `a_sealed_node_does_not_report_damage_when_its_runs_are_collected`. The cost: during an outage
of the database, the log line waits. Clients get their error as before.

**Open: a quarantine holds innocent shards for 32 s.** After seven deaths in a row during one recovery, the next attempt comes 30 s later. Nothing tells
such deaths from those that the WAL causes, except another attempt. To be back within 10 s of the last death by chance, attempts would have to come every
few seconds for ever, and a harmful WAL would then kill a node every few seconds for ever. That is what the quarantine is there to prevent, so no fix was tried.
`freshet cluster retry` ends the wait at once. The test is `shards_that_were_quarantined_by_chance_are_served_within_ten_seconds`.

**Attempts to break it.** Only its tests were run again, 30 times each.
