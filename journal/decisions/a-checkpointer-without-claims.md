# A checkpointer without claims

**Status:** in use in part. Each append still has a counter and a condition, and a run's worker still beats. [The newest run claims its thread](the-newest-run-claims-its-thread.md) replaced the marks and the layout.

A trial's simple saver for LangGraph took 1,364 ms for a turn of four nodes and a subgraph, since each of a step's two writes waited for the other. It also let a stale worker write.

## Fencing

| Option | Appends that a step waits for | Why not |
|---|---|---|
| A claim when a run loads its thread | One | `get_state` loads in the same way, and would fence the running worker. |
| A claim at the first write | Two in the first step | A stale worker's claim fences the live one before it learns that it is stale. |
| `if_next`, with one append in flight, and the rest gathered | Two, if parallel tasks end at different times | |
| `if_next` on appends in flight together | One | A rival that stores as many records as a refused append lets the next one through. |
| **The same, each with a producer's counter** | One | Chosen. The owner takes nothing behind a refused counter. |

The test counts rounds of answers for four nodes, the input and the start: at most 6, and 11 if each append waits for the one before.

A process that looks at a thread learns its new end, which would let its own stale run write again. The first version remembered the checkpoints that its runs were going on from when a rival wrote.
An independent check lost a turn with that: a second look forgot them, and a look at the run's own checkpoint cleared it, since a new run may go back there.

A checkpoint cannot tell two runs apart, so now a load puts a mark into the config that LangGraph passes to each of that run's writes. The mark changes whenever the saver sees a rival's record.
A run that found no checkpoint gets no config, and so no mark. It may write while the saver has seen no rival's record. After a deletion the saver tells it from a new run by its checkpoint.

## Layout

A stream for each namespace of a thread makes a subgraph's first load one read that finds nothing. In one stream for the thread, that read would pass the whole history.
A checkpoint holds all values, so that the latest is at the stream's end. The price is the state's size in each step, as in LangGraph's saver for SQLite.
LangGraph can store a checkpoint's writes before the checkpoint, so each checkpoint says where its writes begin.

## Telling that a worker has died

A run's worker stores a beat every 2.5 s. A reader that has heard nothing asks the stream's owner twice, 3.5 s apart, and counts only prompt answers. So a failover delays the verdict, and does not cause it.

An independent check paused one node of three behind a balancer of connections. 8 of 9 chat pages and 4 of 9 readers of runs were told that their healthy writer had died, 6 to 11 s after the pause. With the nodes' addresses,
HAProxy or nginx, none of 18 was. A reader of a run had counted two answers without looking at them, and now demands the same end in both. A writer that is itself on the frozen connection really is silent, until its client leaves that after 15 s.
