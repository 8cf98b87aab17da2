# Bug 229: a lull ended a node's probes of a slow store, and delayed a seal

**How it showed.** Found by repeating the tests with new seeds. After the fix of [bug 221](bug-221-stuck-confirmations-went-unseen.md), `a_node_whose_reads_or_writes_alone_hang_is_sealed_as_soon_as_one_that_is_cut_off`
failed about one seed in 100, with 6.45 s where 6 are allowed. Before that fix it failed none of 1,100.

**The cause.** A node seals another on a slow store only after an unbroken series of its own probes. It probed only while somebody had been without an answer for some time, and a moment without that reason ended the series.
A new one took 4.5 s. Bug 221's fix changed the rhythm of the batches, so that such a moment could come just as a node was cut off.

**The fix.** While the last probe was slow and the node's WAL waits for the store, it goes on probing.

**The test** is unchanged. It fails with `FRESHET_TEST_SEED=1799291928314078031` without the fix, and passes 900 new seeds with it.

**The cost.** A few more probes from each busy node, while the store takes over 0.6 s.
