# Bug 721: a purge waited for rare checkpoints

**Found by** [A trial of the undo](../measurements/trial-of-the-undo.md). With `--checkpoint-every 60s` it took over 270 s.

**The cause.** Checkpoints, the spread of compactions and the rounds of garbage collection each went by that interval, and a purge waits for them in turn.

**The fix.** While a purge has work for the nodes, each of the three goes by the default interval at most.

**The test** is `a_purge_does_not_wait_for_rare_checkpoints`.
