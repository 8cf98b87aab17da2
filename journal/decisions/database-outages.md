# Appends through a long outage of the database

**Status:** in use.

A managed PostgreSQL can take 120 s to fail over. Appends need no database, but checkpoints did: a batch of the WAL stayed in
memory until a checkpoint of it was committed in SQL. That memory is 12% of `--memory`, and at most 1 GiB. At a writer's share
of the target load, 28,000 appends a second, it is full after 25 s with `--memory 2GiB` and after 109 s at best.

## The options

1. **More memory for the WAL.** It moves the limit only for large machines, and takes from the caches on every other day. It is
   what the old code does with a large `--memory`, so it is measured below.
2. **Commit checkpoints to the bucket** while the database is down. A recovery could then start from the last one, however long
   the outage was. But there would be two authorities on what a shard holds, and sweeps, rebuilds and backups would have to
   consult both. Not built.
3. **Use a checkpoint before it is committed.** Writing its runs needs only the store. Once they are written, reads use them and
   the batches leave memory: the checkpoint is *installed*. The WAL keeps the same entries until the commit, so if the node dies,
   recovery replays them as ever, and the runs are swept as orphans.

We chose the third. It has one rule: only reads may rely on an installed run. Commits, progress markers, compactions and sweeps
see `ShardSet::committed()`. When the database is back, one commit takes all the checkpoints that wait. Planned moves and splits
are put off while the database is silent, because they would wait for it in the loop that starts checkpoints.

## A wrong guess

The first version bounded only the number of waiting checkpoints, at 64. That forgot who pays: the WAL that a recovery must
replay grows with them, and a recovery's speed follows its node's memory. `one_node_recovers_every_log_of_an_outage_within_its_memory`
fills seven nodes of 256 MiB until they refuse, kills them all, and has one node recover every WAL. After its limit of 60 s that
node had finished one of the seven. So the waiting checkpoints now hold at most four times the WAL's memory, and an outage can be
five times as long as before, on a node of any size.

## Measured

`freshet-lab chaos database-failover --idle-streams-per-node 300000`: three writers of 4 threads and 4 GiB take 84,000 appends a
second with 99,000 tailers, and PostgreSQL is down for 120 s. One run each, on an otherwise idle machine of 32 cores.

| | Accepted a second, during the outage | Delivery p99 then | Longest unavailable |
|---|---|---|---|
| Before (`fde4765`) | 24,907 | 127 s | 149 s |
| After (`8edfe15`) | 83,995 | 260 ms, 1.18 times quiet | 0.5 s |
| After, with `--memory 2GiB` | 70,016 | 85 s | 64 s |
| After, and one writer is killed as the database returns | 83,986 | 268 ms | 62 s |

With 2 GiB the tailers did not fit even before the outage, and the WAL's bound was reached before its end. A writer at the target
load needs 4 GiB.

The last row is the price. The dead writer leaves 120 s of WAL, 3.4 million appends, and the two survivors replay it while they take
its load and more tailers than their memory allows. That run's read-back was not finished in its 45 s. We did not measure a kill
of this cluster without an outage, so we cannot say how much of the 62 s is the long WAL's. The second option would remove that part.

Since [bug 54](../bugs/bug-54-failover-after-an-outage.md), a recovery commits the installed checkpoints, and replays only what follows them.
