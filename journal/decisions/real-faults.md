# Real faults: how they are judged, and what they broke

**Status:** in use.

**Problem.** The simulation runs the node, but not its threads, sockets, HTTP or allocator.
`freshet-lab chaos` hurts real processes, and must say afterwards whether the 10 s and the 2 s held.
Those apply to healthy nodes and owners only, and a loose idea of "healthy" excuses everything.

**What counts.**
- *Safety* is checked on every attempt, through every node. Clients keep sending to a paused or
  cut-off node, and an attempt stays open for 30 s after its client has moved on, so that the answers
  of a node that wakes are in the history. The benchmarks' load cannot do this: it cuts a silent
  node's connections, and knows each answer in advance only because its clients never race.
- *Time* is checked on attempts through nodes that were not hurt. Every shard gets an append to a warm
  stream each 100 ms and a first request for a cold one each 200 ms (500 ms and 1 s at the small size).
- *A stream is touched* from 10 s before its stream epoch rises until 2 s after, as its own answers
  show. That needs no map, so `chaos watch` can use it on a cluster that it does not control. Outside
  those stretches the 2 s apply, and appends count as untouched.
- A lasting fault is held for 12 s at least, so that waiting it out is no way to pass.
- Nothing is demanded of time while all nodes are dead or the store is down, nor during an overload
  and for 5 s after it.

**What broke.** No history broke a promise of safety.

| What | Found by | Fix |
|---|---|---|
| The process aborted when a recovery or a merge had to open a connection to PostgreSQL, since their threads have no I/O or timers. An outage of the database killed every node. | `sql-outage`, `partition`, `sealer-dies`, `random` | Sockets are opened on the runtime that the database was opened on. |
| A HEAD of a missing stream got a body over HTTP/2, and clients reset the request. | `rolling-restart`, which allows no error | No body follows a HEAD. |
| 1,000 readers who asked for large chunks kept 100-byte reads of other streams waiting for 17 s, in one queue for the memory of blocks. | `overload`, as a breach of P4 | Short reads have a queue of their own, and nobody waits in either for more than 3 s: 0.3 s. |
| A node with `--memory 256MiB` took 352 MiB. | `overload` | Three parts, below: 226 MiB. |
| A node that could send but not hear kept its shards for all 8 s of a cut, because its updates to tailing readers passed for answers to pings. A gap in the lab's cuts had left it unable to notice by itself. | `random --seed 1` | Other bytes stand in for a pong for 1 s only. |
| After 12 s without the store, on a machine far short of CPU, the first node to recover sealed the others as stalled. Streams were away for 8 s, and tails waited for 3 s. | `random --seed 1`, as a breach of P3 | The longer a stall, the longer the store must have been well: a quarter of it, up to 2.4 s. |

With the check of ownership taken out of reads, `zombie` fails with a stale read.

The memory went three ways. The node's shares were taken of the whole budget, though the program, the
least room for bodies and the connections need 96 MiB whatever its size; that now comes off the top.
Half-empty huge pages cost about 45 MiB, and a node under 1 GiB gives them up. That left 270 MiB, and a
heap profile showed 4 MiB chunks in four copies, and as many unsent bytes on the links to peers as
to clients. Both now shrink with the budget. A shorter purge delay in the allocator was worth about
25 MiB, and was left alone.

**Still open.** Connections are not counted against `--memory`, and the limit on a link's unsent
answers is for each link, not for all together. An overload is refused by each node as a whole, so a
quiet stream on a flooded node gets 429 too.

A database that fails in the middle of a move keeps the moving shards closed until it is back, since
a release that has been sent cannot be taken back. A full disk under PostgreSQL did that for 11 s
during `random`, which is a breach of P4. No scenario does it on purpose yet.

## On separate machines

Ten nodes, the store and PostgreSQL each had a virtual machine, at `c484d2d`. `freshet-lab chaos watch
--urls ... --duration 130s` checked 1,057,587 operations and found no breach.

| Fault | Sealed as | Longest unavailability |
|---|---|---|
| kill -9, and a start 12 s later | dead | 1.17 s |
| A pause of 20 s | | 3.85 s |
| One node cut from its peers for 14 s | isolated | not measured |
| Two nodes cut from everything for 14 s | silent | 3.12 s |
| The store's answers to one node lost for 13 s | stalled | 2.70 s |
| A machine destroyed | silent | 3.25 s |

The watcher could still reach the node that was cut from its peers, and that node served its own
streams until it was sealed. So the watcher took the *other* nodes for the hurt ones, and timed
nothing. Safety was checked all the same, and `chaos partition` times this cut.

The same faults again at `5cff0a8`, with the watcher on the far side of that cut: 1,279,128 operations, no breach.

| kill -9 | The pause | Cut from its peers | Two cut from everything | The store's answers lost | A machine destroyed |
|---|---|---|---|---|---|
| 0.74 s | 2.41 s | 1.81 s | 2.60 s | 2.00 s | 1.97 s |

No outage of the whole run was longer than 2.60 s. When the killed node came back, untouched streams had one
second at 2.14 times their quiet p99, which was not looked into.

## Thirty minutes of `random`

At `c484d2d`, each on a quiet machine of 8 cores: seeds 1 and 2 passed, with 7.7 and 7.6 million
operations checked. No stream was unavailable for more than 5.8 and 6.5 s. `chaos all` passed there too.

At `4d7f861` seeds 4 and 5 passed, and at `722a608` seeds 6 and 7, each with 7.7 million operations. The longest
outages were 4.7, 4.8, **9.0** and 4.3 s.

The 9 s passed only by luck. One node was paused and another cut from the store, for about that long, while a
fifth of all PUTs failed. A stalled node is sealed once the store has answered an observer's every probe for
a while, and a probe was one PUT, so that while seldom came. With three tenths failing, the simulation broke
P4's 10 s in 19 seeds of 200 (`a_node_that_is_cut_from_a_flaky_store_is_still_sealed_in_time`). A probe now tries
three times within the same time limit (`27b18e3`), and none of them fails.

At `27b18e3` every named scenario passed again, as did ten minutes each of seeds 6, 7 and 8, with no outage over
4.9 s, and seeds 0 to 99,999 of the simulation. `kill` gave 0.71 to 0.78 s and `zombie` 2.42 to 3.21 s, in three runs.
