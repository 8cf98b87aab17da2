# Bug 519: while runs are slow for all nodes, one that is cut from the store is sealed late

Nothing was lost. **Found by** an independent test of the fix of [bug 426](bug-426-node-that-cannot-read-runs.md), which has caused it.

**How it showed.** With reads of runs 3 s slower for all, a node's cut from the store kept its streams away for 10.5 and 14.1 s. With 0.2.0 that took 5.0 s.

**Cause.** A sealer's probe now reads a run too, so that folder's latency counts as the whole store's.

**Fix.** The probes leave the run out while every writer that reports a stall is stuck in its WAL too. Such a writer has lost more than the runs.

**What failed.** At first the probes read a run only once a stall looked like one of runs alone, and began their series anew at that moment. A writer whose GETs hung on a store of 800 ms was then sealed after 5.4 s,
where `a_node_whose_reads_or_writes_alone_hang_is_sealed_as_soon_as_one_that_is_cut_off` allows 5.

**What is left.** A writer that has lost the store and gets no append is sealed as late as before.

**Test.** `slow_reads_of_runs_do_not_delay_the_seal_of_a_writer_that_has_lost_the_store`
