# No LIST in a failover

**Status:** in use. A recovery has since gained [a listing of the sealed WAL](listing-a-sealed-ring.md).

## The problem

Every recovery and every adoption listed `marks/`, to find out whether the database had been restored. A LIST of 4 s
made a failover take 20 s, and one of 30 s kept it from ending. Each also cost more the more nodes there were.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| List in the background, and use the latest listing | The mark that matters is the dead node's last, of seconds ago. |
| Wait for the listing only so long | Safety would rest on a clock. |
| A fixed key for each node, read with GETs | Every node's mark can matter, so 1,000 GETs for each adoption. A late PUT could put an old mark back, and a node that the database has forgotten is never asked for. |
| A conditional PUT for each shard and epoch | Sound, but more objects that stay for ever, and splits need a rule of their own. |
| **List only when the database may have been restored** | |

## The design

A database loses history only by a failover, a restart on other files, or a reload. Every ledger now states the database's
*incarnation*: in PostgreSQL, a hash of when the server started, of the transaction that inserted the cluster's row, and of the database's OID.
The marks are listed when the bucket is [claimed](copies.md) for a new incarnation. So a failover waits for a LIST only just after the
database itself has restarted or failed over.

One listing is enough only if no mark that somebody acts on can land after it. So whoever saves a mark now looks for the next claim, and
asks the database again, before it serves or deletes. If neither has changed, the mark landed before any restore. If not, the node
decides anew. The old order, which checked beside the PUT, had that race too
(`nothing_is_deleted_on_a_marker_that_lands_after_a_restore`).

## A wrong step

A node used to list a second time after it had joined. That looked redundant, and without it the simulation lost records in 3 of
1,000 seeds; in the one that was traced, two clusters had started in one bucket at once. The [chain of claims](copies.md)
now settles that with a conditional PUT, and the same regressions pass.

## What it does not notice

A database that goes back in time inside one running server: a virtual machine rolled back with its memory, or rows
edited by hand. The fingerprints and each owner's count of commits still catch most of that, and every start and every sweep
lists the marks. Before, a recovery would have caught the rest.
