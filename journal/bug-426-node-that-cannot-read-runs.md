# Bug 426: a node that alone cannot read runs takes shards in a failover, and keeps them

**Open.** No record is lost.

**How it showed.** Found by an independent test of the core. One node's GETs under `runs/` hung, and another writer was killed. The streams that went to the first were still away after 40 s.

**The cause.** `refuse_if_hung` watches only the marker and the replay, and neither the filters nor later loads. Any answered GET ends the node's stall, so it is never sealed.

**The test** is `a_failover_is_in_time_though_one_survivor_cannot_read_runs`, which is expected to fail.

**What failed: bug 471.** A node reported a stall when all of its GETs under `runs/` had gone unanswered for 1.2 s, and the probes read an absent key in that folder. The test passed.
But an independent test then slowed those GETs by 0 to 4 s for all nodes, or hung four in five. One node's probes missed by chance while another's succeeded, so up to three healthy writers were sealed, and warm streams failed.
That fault is likelier than this bug's, so the fix was undone. Another try needs a much longer silence, and a series of prompt first attempts by the sealer over the same time.

**Not tried yet.** Having another node read the keys that a heartbeat reports as failing, as is done for a stuck WAL, and sealing the node if that succeeds. Without such a comparison, a run that no node can read would send its shards round for ever.

**A later independent check.** Under the fix that has since been undone, its case was served in 3.1 s. But reads of runs that are unevenly slow for all nodes got healthy writers sealed (471).
