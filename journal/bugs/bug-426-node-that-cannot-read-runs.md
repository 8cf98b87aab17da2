# Bug 426: a node that alone could not read runs took shards in a failover, and kept them

**How it showed.** Found by an independent test of the core. One node's GETs under `runs/` hung, and another writer was killed. The streams that went to the first were still away after 40 s. No record was lost.

**The cause.** An adoption watches only its marker and its replay, and neither the filters nor later loads. Any answered GET ended the node's stall, so it was never sealed.

**What failed: bug 471.** At first a node reported a stall when its few GETs under `runs/` had gone unanswered for 1.2 s. An independent test then slowed those GETs by 0 to 4 s for all nodes, or hung four in five.
One node's probes missed by chance while another's succeeded, so healthy writers were sealed. That fix was undone.

**The fix** makes the two sides' evidence too different for chance. While a request for a run is failing, a node begins a probe of an absent key in that folder every 150 ms, and each has three attempts and 10 s.
It reports a stall once none has been answered for 2.4 s. Every other node's probes read that folder too, and four in a row must be prompt before it seals. By then over 40 requests of the first node have failed.
If each request fails with the same probability `p` on both nodes, that happens with `p^40 (1-p)^4`, which is at most two in a million. A node that has been sealed asks for no shards while its probes still fail, unless no other node takes them.

**The test** is `a_failover_is_in_time_though_one_survivor_cannot_read_runs`, which was an expected failure. Its streams are served after about 4 s.

**The cost.** A probe has a second GET. While `runs/` hangs for all nodes, no node is sealed for a stall, and owners that have noticed get no more shards. Neither would have made a cold stream readable.
