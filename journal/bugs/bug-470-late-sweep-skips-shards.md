# Bug 470: a late sweep leaves out shards

**Found by** tracing the six seeds of the simulation in which 0.2.0 left packs or runs uncollected.

| Seeds | What their traces show |
|---|---|
| 920001876, 920002476 | The sweep was deleting those keys, or the ones just before them, when the check gave up. |
| 910000349, 910001930, 910011830, 920000677 | The packs of one shard stayed for 45 to 60 s, with a period of 0.5 to 4 s. |

**The cause.** The schedule measured the time since its last tick modulo the period. So after sweeps or a pause of a whole period, only some shards were due, and the others waited for another period.
That fits the four seeds, whose nodes have 11 to 43 shards to sweep in turn. It is not proved for them, since the traces show no listings, and a changed build does not replay a seed.
The check may also have been wrong in them: it took a pack that was in use between its two looks for garbage throughout.

By the code, no purge is confirmed beside such objects. A purge sweeps every shard itself, and waits for each unreferenced run that it has seen.

**The fix.** Every shard is due after a whole period. It costs nothing.

**The test** is `a_sweep_that_is_over_a_period_late_leaves_out_no_shard`.
