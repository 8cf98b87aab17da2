# Parked changes

**Status:** in use.

## The problem

A group's position passes only what is committed. So one record that its worker cannot handle blocked a whole share, unless the worker dropped it for good.

## Where they are kept

In the group's own state, as a name, an ID and a range of numbers. A dead-letter stream would copy records, which an erasure would then miss, and would need rights of its own.
Every commit reads the group's snapshot, so the list is limited. A group that fails at a thousand streams has a broken worker, and should stop.

A parking succeeds only if the node sees the change in the list afterwards, because the worker commits it next.

## How a retry reaches a worker

| Option | Why not |
|---|---|
| The command prints the records | The worker's code would not get them. |
| A commit's answer lists the retries, and the client reads them | New state in three clients, and a read gives no records' keys. |
| The retries come first in the share's own feed | A client's filter of repeats would then drop that stream's earlier records, if a crash has left those uncommitted. If they came last, it could drop the retries. |
| **A generation of its own** | Chosen. Only this was built. |

Every client already drops its feed and its filter at a new generation, and follows whatever position it is given. So the group gives it the position of a *round*, whose feed has only the parked changes,
and whose last position tells the group that they are committed. No client has any code for retries. The price is that the share waits for two commits in each round. On three nodes, 20 changes were handled 0.9 s after their retry.
