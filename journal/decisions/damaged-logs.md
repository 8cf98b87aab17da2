# Damaged logs

**Status:** in use.

**The problem.** Recovery destroyed its own evidence in two ways, both seen with real processes and the stand-in store.

- A dead node's log was missing for a moment. The recovery committed what it had read, finished the node, and marked its shards as
  stopped. Once the log was back, nothing could replay it, and `resume` discarded it: 60 of 60 acknowledged records were lost.
- 40 objects in a row were lost, and a listing took 2 s. The fences fitted into the gap, so the stream came back with 6 of its 101
  records and a 200. The sweep then removed the 55 sound objects beyond the gap, and `verify` passed.

## A gap is a failed attempt

A recovery that finds a gap now commits nothing. It reports the gap as the outcome of its [job](quarantine.md), which is then suspended
and retried as one that crashes nodes is. The node stays sealed and unfinished, so the rule that was there already keeps its log.
The verdict `Damaged` and the tenure `Stopped` are gone. In the first case above, the shards were served 0.9 s after the log was back.

| Option | |
|---|---|
| Commit the sound part, and replay the rest later | Needs a second kind of replay that begins in mid-log, and runs that rank between those of two attempts. |
| Finish the node with its log deferred, and let each shard's replay fail | One path fewer, but each retry reads the log once for every shard, and moves them all. |
| **Leave the node unfinished** | A sealed node can now stay for days, so it must not hold one of a node's recovery slots, or keep the sweep running. |

`resume` no longer frees anything. It records the first batch of the reported gap as a place where the log may end, and retries. So a
restored log is replayed whole, and a loss that is larger than the one that the operator saw stops the shards again.

Three details matter. A retry is held to the highest durable prefix that any attempt has seen stated, or losing the objects *beyond* a
gap would make the log look whole. A retry reads the log once without writing, or each would leave a checkpoint behind. And a slot that
the store refuses to read is listed to learn whether it holds data, or each retry would take the last one's fences for data, and fence further.

## The audit

The second case cannot be caught in time without a listing on the path of every failover, and [that can take half a
minute](marks-off-the-failover.md). So a recovered log stays in the map until the steward has listed the slots beyond its fences,
and the sweep leaves it alone until then. No sound log has an object there, which the [model](sealing-model.md) checks already: "the
slots from the committed end on stay the highest". It costs one LIST and one command for each failover, after the failover.
In the second case above, the shards stopped 2.0 s after the recovery, and all 55 objects stayed.

An ordinary failover is no slower. From a kill to the next acknowledged appends, with two nodes, PostgreSQL and a store of 30 to 60 ms,
it took 545 to 765 ms before (median 604) and 533 to 685 after (586): twelve kills each, in three alternating runs of development builds on a busy machine.

| Option | Why not |
|---|---|
| The recovering node waits for its own listing after its commit | It may die first, and the sweep would not know. |
| The sweep judges by its own listing | It does not know where an old log ended, and comes 10 s later at best. |
| Only report, and go on serving | Every further append may reuse an acknowledged number, unknown to its client. |

The recovery's own listing stays, since a gap that is found before the failover can still be mended.

## What it does not do

Since [bug 7](../bugs/bug-07-long-gaps.md), the audit is needed only if the writer's last heartbeats or progress reports are lost as well.

- Between a failover and its audit, streams are served without the lost records. Such a log can never be replayed.
- A log that is restored oldest first can look whole in between, if no heartbeat and no surviving object tells of its later part.
- The audit looks only beyond the fences. If a log's last objects were missing [unnoticed](../../docs/promises.md#what-is-assumed), and are
  later copied over the fences, they are collected.
- Sound objects beyond a gap are kept until `resume`, but no tool reads records out of them.
- The simulation loses no log objects, so it shows only that none of this raises a false alarm. The gaps are tested by
  `cargo test -p freshet-node --test cluster log_damage`.
