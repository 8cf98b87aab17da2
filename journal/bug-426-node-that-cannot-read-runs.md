# Bug 426: a node that alone cannot read runs takes shards in a failover, and keeps them

**How it showed.** Found by an independent test of the core. One node's GETs under `runs/` hung, and another writer was killed. The streams that went to the first were still away after 40 s.

**The cause.** `refuse_if_hung` watches only the marker and the replay, and neither the filters nor later loads. Any answered GET ends the node's stall, so it is never sealed.

**The fix.** A node also reports a stall when all of its GETs under `runs/` go unanswered. The probe that confirms a stall, and by which another node shows that the store works, now reads an absent key in that folder.
So one bad run seals nobody, since the probe is answered, and neither does a folder that hangs for all. The stall outlasts the node's epoch, so it gets no shards until it can read again. No stored or sent bytes change.

**The tests** are `a_failover_is_in_time_though_one_survivor_cannot_read_runs`, which fails without the fix, and `no_node_is_sealed_while_none_can_read_runs`.

**The cost.** A GET of a run that is the only one, and takes over 0.3 s, starts probes. While no node can read runs, a dead node's shards get no new owner, which could not have loaded their streams either.

**What is left.** The same fault under `streams/` or `packs/` alone seals nobody. It fails reads of old records, but holds up no failover and no append.
