# Bug 551: one open transaction slowed every append

**Fixed.** **Found by** the review of `68a9f1c4`.

A batch waits for a heartbeat, so a busy writer replaces its row 25 to 100 times a second. While any transaction on the server is open, PostgreSQL keeps all of those versions.
Each heartbeat passed its node's versions three times, and each reading of the heartbeats passed everybody's.

| Option | Verdict |
|---|---|
| Tell peers first, and send only the regular heartbeats | After a kill of all nodes the database is the only witness, and would lag by a heartbeat. That weakens the promise. Ten rows a second from each node would still pile up. Not built. |
| A sequence for each writer, which has no versions | It takes DDL at each start, and leaves the regular heartbeats too. Not built. |
| A column with the second, in the key | Most updates would stay in place. But a new column stops a logical subscriber, and needs a second form of each statement until it is there. Not built. |
| **The time in the key, and `order by at desc limit 1`** | Chosen. The live version is the last entry of the index. The statements work on either key, and so do 0.3.0's. |

These are single runs of the review's script, with 12 nodes, the dead rows of 80 writers, and PostgreSQL on two cores of a busy machine.
In the last two rows the script does not recognise a heartbeat's second statement, which only the cores include.

| | A heartbeat; a reading, with no transaction open | After 165 s | The server's cores then | A failover then |
|---|---|---|---|---|
| `e2e107db` | 0.25; 0.15 ms | 23; 1,930 ms | 2.0 | 2.2 s |
| The new key | 0.21; 0.29 | 0.94; 3.9 | 0.56 | 0.7 s |
| **The new key, and no sorts** | 0.24; 0.35 | 0.27; 0.30 | 0.25 | 0.6 s |

**A wrong guess.** The key alone passed its test, and was flat in `psql`. But after a vacuum the planner expects one row for a node, and chose a bitmap scan with a sort, which reads every version. Only the script showed that, and the test does not.

**The cost.** A reading takes twice as long in a sound database. No update is in place any more, so the table has 300 KiB instead of 32, and the server logs a quarter more.
The dead rows still take room until the transaction ends. The tables of epochs and of the log keep their versions too, but change about a hundredth as often.

## The load of a large cluster

With `pgbench` on a busy machine, a heartbeat takes 0.34 ms of the server's CPU, with 80 rows or 1,000. A reading takes 0.56 and 5.4 ms. These sums are computed from those costs.

| Cluster | Heartbeats; readings a second | Cores |
|---|---|---|
| 80 writers at 50 batches a second | 4,000; 80 | 1.4 |
| The same among 1,000 nodes | 5,840; 56 | 2.3 |
