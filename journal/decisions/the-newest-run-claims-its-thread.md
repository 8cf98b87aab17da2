# The newest run claims its thread

**Status:** in use, in the Python client. It replaces the marks and the layout of [a checkpointer without claims](a-checkpointer-without-claims.md).

The LangGraph saver inferred who was stale from counts and marks in its own memory, for each namespace apart. The review of `d26fb34c` found bugs 640 to 653 in it and in `store_run`, most without any fault.

## The changed promise

| | 0.4.0 | Now |
|---|---|---|
| Of two runs that overlap | The first to write wins. | The later to begin wins. |
| Runs that share a saver | Do not fence each other | Do |
| A subgraph | Is fenced apart, and has its own TTL | Is part of its thread |

A stop button and a takeover both mean that the older run is unwanted, and both let it write first.

## Telling a run from a look

The earlier design refused a claim at the load, because `get_state` loads in the same way. That was a wrong guess: only a run's config has LangGraph's runtime. The run's writes and subgraphs must then find its claim.

| Where the claim is kept | Why not |
|---|---|
| A mark in the loaded checkpoint's config | A run that finds nothing gets none, nor does a subgraph. |
| A context variable | A generator runs in its consumer's context, which two runs may share, and which may change between steps. |
| The config's `metadata` | It reaches tracers and streamed messages, where it must be JSON. |
| **An object that the load leaves in the run's own `configurable`** | Chosen. It ends with the run. |

LangGraph loads with a copy of the config if the thread's ID is no `str`, or if the run goes back into a subgraph. Subgraphs then find their run in a weak table, by the outermost graph's runtime. The first key was the shared `RunControl`, which two runs may have ([bug 745](../bugs/bug-745-stale-subgraph-wrote-under-the-newer-claim.md)).
The tests pin all of this, since none of it is LangGraph's public interface.

`update_state` looks like `get_state` until it writes. It takes no claim: it appends at the end that it has just read, if the latest checkpoint is still the one that it loaded. A refused update so disturbs no run.

A run could avoid waiting for its claim by making its first append conditional on what it has read. But a stopped run is still storing its queued checkpoints then, so the newer run would lose just where it matters.

## One stream, and a directory

One fence and one TTL need one stream. There, the first load of a subgraph must learn that its namespace is new without reading the history.

| Option | Why not |
|---|---|
| Read back to the root's last checkpoint | Each `get_state` reads all that a long subgraph has stored. |
| List only the current step's namespaces in each record | A miss proves nothing, and a wide step makes every record large. |
| A trie whose nodes are the records | About 10 reads, one after another, for 1,000 calls, and each fetches a whole checkpoint. |
| **16 recent heads in each record, and the rest in merged segments** | Chosen. |

These were weighed on paper, and only the last was built. The root's head is in every record. A miss reads the segments, all at once and once in a run: about 17 bytes for each call of a subgraph that the thread has had.

IDs come from each worker's clock. So the latest checkpoint is the last stored, and `before` compares runs by their places in the stream. Within one run it compares IDs, since a subgraph's checkpoint can be stored before its parent's earlier one.

## Threads and workers of 0.4.0

The root's stream of 0.4.0 goes on as the thread's. With a new name, old and new workers would each have continued their own copy, without an error.
As it is, an old worker's conditional append fails behind any new record, and its load raises `KeyError`. The old subgraphs' streams are read in place, up to the ends that the first new write has recorded. Copying them would have cost a thread's whole size in one turn.

## Figures

`testing/clients/time_langgraph.py URL`, against one node whose store takes 45 to 55 ms, with a state of 10 KB. Each figure is a run's median in ms. The runs alternated, on two cores of a crowded machine.
The long thread has had 1,000 calls of a subgraph, in 20 turns.

| | 0.4.0 | Now |
|---|---|---|
| A step, with `durability="sync"` | 142, 142, 66 | 117, 83, 142 |
| The same within `store_run`, after an event | 148, 144, 149 | 249, 215, 155 |
| A first turn of one node | 367, 269, 285 | 451, 366, 307 |
| A later turn | 333, 261, 298 | 382, 380, 315 |
| Loading a short thread | 7.5, 6.3, 5.3 | 14.9, 6.0, 5.3 |
| Loading the long thread | 8.1, 6.1, 5.7 | 7.0, 6.2, 5.1 |
| A new subgraph in the short thread | 5.7, 5.4, 5.2 | 8.5, 6.7, 5.1 |
| A new subgraph in the long thread, which a run pays once | 7.1, 6.2, 5.5 | 36, 47, 29 |

## Leads

- A first turn that failed after `fork()`, or after a cancelled run, came from the table of writers. `test_a_forked_child_can_take_a_turn_between_its_parents` fails with 0.4.0.
- AG-UI's `HttpAgent` rejects a response that is resumed by `Last-Event-ID`. That is no bug: it never sends the header, and checks each response as a whole run. Repeating the starts would give a reader that joins the responses some events twice.
