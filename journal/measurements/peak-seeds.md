# Why seeds at peak load failed by chance

**The problem.** Changes that only moved a few requests in time made three tests of the simulation fail in turn. The review of `68a9f1c4` had found
5 of 308 fresh seeds of `--suite peak` to fail, too. So the nodes had no margin somewhere. Every figure below is from seeds that the tests do not run.

## Fixed: shards that were left over were all compacted at once

`a_failovers_backlog_is_gone_soon_after_the_lost_node_is_back` wants a p99 under 2 s, from 30 to 40 s after the node's return. At `f9375588`, 2 of 56 seeds missed that.

**A wrong guess** was that the balancer kept the new node waiting while its peers were behind. It has its shards after 4 s, and the backlog is gone after 7 s.
The p99 then falls to 0.5 s, and rises again half a minute later.

**The cause.** A node's shards fill their lowest tier together. They are compacted one by one, each followed by a rest of three times its length.
On a busy node a compaction is slow, so the rests last for many seconds, and half of the shards never get a turn. One checkpoint then makes all of those overfull.
Up to six are compacted at once, which takes a quarter of a core that has a tenth to spare.

**The options,** with the test's faults and load, on seeds from 200. The figures are p99s over 10 s, in milliseconds.

| The rest | A tier is overfull at | Seeds | Worst period of a minute: mean; highest | The test's period: mean; highest |
|---|---|---|---|---|
| Is whole, as before | 25 runs | 48 | 1,193; 1,709 | 1,074; 1,690 |
| **Shrinks with the room that the tier has left** | 25 | 48 | 917; 1,553 | 837; 1,553 |
| Shrinks with the square of that | 25 | 27 | 817; 1,299 | 723; 1,299 |
| Shrinks with the room | 30 | 26 | 807; 1,127 | 671; 933 |

The worst period is judged too, since a wave that only came later would pass the test. The second row was chosen because it adds no constant, and leaves a shard no more runs.
The third is nearer to compacting back to back, which [raised the median](../bugs/bug-70-mass-suite.md) before. The fourth costs cold reads up to five more runs. Both were switches in a trial build.
No seed of the first row happened to pass 2 s, so these show a smaller wave, and not a rate of failures. Real nodes were not measured.

## The quiet load

A seed of `--suite peak` stopped before its trouble if its load took 80% of the cores. At `1a29d1ea` that was so in 7 of the seeds from 3000 to 3139, and no other seed failed.
The load has a mean of 77% and scatters by 1.3, so the test's seven seeds failed three times in ten. Two builds from earlier on the way to 0.4.0 had the same mean, to within 0.3.

- **The test was replaced.** A seed of up to 82% must recover like any other, and the seeds' mean must be under 78.3%. The old limit failed half of the time at that mean, and less often than the new one above it.
- **Two wake-ups were for nothing.** Each heartbeat woke the batch that waited for it when it was sent, and each query of the map woke the read barrier when it began.
  Without them the same 140 seeds have a mean of 76.9%, and 3 are over 80%. That build also has [a blank before each upload](../bugs/bug-314-late-upload-outlives-a-purge.md), so the gain by itself is not known.

By a profile of the simulated polls, the rest is the requests' fixed cost and their bytes, and 5% of each core for the blanks of a young WAL's first lap.

## Still open

- **2 of those 140 seeds miss the p99 of 1 s after their trouble,** with 1.24 and 1.02 s. They are 3126 and 3135, and fail alike with the whole rest. In both, shards are still moving between busy nodes.
  So the seven seeds still fail about one time in ten after a change to the node.
- **[Bug 71's search](../bugs/bug-71-loosened-tests.md) allows one seed in a hundred a load over 80%,** and is as it was. Its means were 77.5% of 30 seeds and 77.2% of 36 before these changes,
  and 76.3% of 24 after them. It had 76.0% when that limit was set. It can still fail by chance.
- **The review's five seeds were not traced,** since any change sends a seed another way.
- **Seed 101013 of the default suite failed at `f9375588`,** as one of 2,000: a record outlasted its retention. The cluster had been down for 102 s during a rebuild, and the nodes' clocks were wrong.
  Only time that every clock shows counts for a stopped cluster, so those seconds were skipped. [A retention may end late](../../docs/protocol.md#retention) after a rebuild, but the simulation's check does not allow for that.
