# A trial of keys, views, moves and the backlog

An independent tester recorded what clients sent and got back from real nodes under faults, and checked the record against [the promises](../../docs/promises.md).
Three cores were shared at a load average of 60 to 150, so **times are only indicative.** The scripts are not in this repository.

## What broke

| Finding | How it showed | Since then |
|---|---|---|
| **A stale LangGraph run replaced a later worker's turns** if its process had called `get_state` twice, or once for the run's own checkpoint. | Three savers with status pages lost 31 of 223 finished turns. | Fixed in `62e009ab`: none of 177 |
| **A cancelled append in [the backlog](../decisions/the-backlog.md) still ran,** and brought an erased stream back. Its `RST_STREAM` waited undecoded behind it. | 52 of 100 streams came back after `freshet erase` had succeeded, up to 17 s after the cancellation. Before the backlog, none of 43 deleted streams did. | Fixed in `c59ba6c0` and `df54b888`: none of 294, also with producer headers, and with clients that hang up |
| A node that died while the database stalled got a healthy one sealed as isolated. Its held heartbeat landed late, so it seemed to live. | 3 of 6 rounds, and 1 of 6 on 0.3.0. Nothing was lost. | Fixed in `88a78dc9`: none of 8 |
| npm's producer dropped records at a 429 while the store took 2.6 s. | 150, 0 and 82 of 150 producers in three runs | None in one run with [renewed deadlines](../decisions/outwaiting-a-backlog.md) |
| Behind a balancer of connections, one frozen node made healthy writers look dead. | 8 of 9 chats and 4 of 9 AG-UI runs. None with the nodes' addresses, HAProxy or nginx. | [Bug 755](../bugs/bug-755-a-frozen-node-that-no-probe-reaches.md) |
| A silent first name server stalled the TypeScript client. | One call took 15 s, and 20 at once failed after 85 s. | A known issue |

## The recorded runs

They had the clients and the rules of [the last trial](trial-of-writers-and-restarts.md#the-promises), beside 300 to 2,500 appends a second of `bench steady`, and these rules more:

| Of | The rules |
|---|---|
| Keys | A key stores one append at most, and one answer at most calls it new. Each success has the stored numbers. 422 is only for another body, and 412 never for a repeat. |
| Live views | After each change, every copy comes to equal a listing, and without a fault within 2 s. No stream goes back, and its last record belongs to its metadata. |
| Metadata | What was acknowledged or seen stays, and comes with its records. |
| Records of up to 1 MB | Each is whole and in its producer's order, among small ones. |

The checker noticed all of 52 forgeries of one record, and all of 57 of the last.

| Build | Faults | Acknowledged | The longest that a stream was away, s |
|---|---|---|---|
| `e2e107db` | Seven nodes with four writers: restarts of all, at once, one a second, within a recovery, without a writer, and with two replacements lost | 37,000 | 5.4 |
| Before `7d311ea4` | Keys: a kill, a pause, a cut, a restart of all, and outages of the store and the database | 34,000 | 3.0 |
| `9f5ad791` | From 0.3.0: up, back, up and finalised, with kills, and the change of the heartbeats' key | 47,000 | 2.2 |
| Before `1ad49e73` | Views: 11 faults, and many moves | 52,000 | 2.7 |
| Before `202006cd` | 14 faults in the middle of a drain: slow listings, one write a second to a key, torn and repeated PUTs, a purge, cuts, and outages with kills and pauses | 60,000 | 3.1, or 6.8 while the store failed |
| `202006cd` | One writer, a surge, and a writer that ran for 10 ms in each 25, which was replaced | 36,000 | 2.5 |
| About `3fab8ab5` | Metadata, on three threads: ten faults, mostly kills | 31,000 | 2.6 |
| `b87afa50` | From 0.3.0 with log buckets, of which one was emptied and one hung | 37,000 | 3.7 |
| **`7d013da9`, the last** | From 0.3.0: up, back, up and finalised. Then a kill, a pause, two cuts, a move in an outage, odd PUTs, outages of the store and the database, and a restart of all | 63,000 | 2.5, or 3.6 after the store's return |

No rule of safety was broken. A wait counts from the return of the nodes, the store or the database. Healthy streams waited over 2 s only while the store or the database was down, and in the first run.
Some views took 20 s to agree, where the checker's own listing had gone to a frozen node.

The last trial could not trace some waits on its shared HTTP/2 connections. The first run here had them too, of up to 5 s. They are probably the checker's own: it sent a failed append again only at that stream's next turn, 3.6 s later. Later runs had a turn every 0.6 s and no such wait, but did not repeat those restarts.

## Other attempts that held

| Change | What was tried | The check can fail |
|---|---|---|
| [Awaited nodes](../decisions/passing-on-awaited-nodes.md) | Seven chains of kills, stops and a crash of PostgreSQL beside a frozen node. In one, each successor died just after its recovery. | With the node killed, all 20 streams went. |
| A stale node's feed position | 150 requests waited at a node that woke beside a database that was well, down or an old backup. | Before the fix, 30 got 400. |
| A second close with metadata | 1,384 racing closes of six kinds, through nine kills and stops | Before the fix, 364 patches were dropped. |
| [Parking](../decisions/parking.md) | Three workers in two languages parked 394 changes, through retries, kills and pauses. | A `drop` left 18 records unhandled. |
| [A shorter move](../decisions/a-shorter-move.md) | 85 orders to move, while 323 PUTs of runs went to a second bucket. All 121,620 records were read back. | Not shown |
| The backlog | Up to 80,000 appends at once on 256 MiB, with TLS, reads and events on the same connections, a SIGTERM, and the owner's kill and pause | Forged records were noticed. |
| Hidden metadata | The same patch again, a close, a HEAD and a fork while the first patch waited for the store, and then a kill | Not shown |
| Live views | 25 unusual changes, such as forks, restores by prefix, an undo and names 40 levels deep, in seven views at three nodes | Not shown |
| [The undo](../decisions/undo.md) | 24 users followed a model through 33 faults, with 1,311 deletions and 439 undos. Others raced with erasures and creations. A Python follower and an export agreed at the end. With `--reclaim-within 20s`, 7 MB of kept streams were gone after 20 s. | A forged model was noticed. |

At `7d013da9` the scripts for the undo, parking and the cancelled append ran again, and found no harm. A confirmed purge left none of the kept streams' records, of which a search had found 13 before.

## What the backlog's fix costs

A node with 256 MiB got 30,000 producers' appends and 1,500 plain ones at once, while the store took 2.6 s. One body in 500 had 150 KB. None could create a stream.

| Build | Plain appends that got 503, with nothing stored | npm's producers that failed, of 150 |
|---|---|---|
| `9f5ad791` and `202006cd` | None | None, but for the 429s above |
| `7d013da9` | 541, 1,024, 1,100 and 1,151 | 142 with `fetch failed`, beside another script on the same cores. None in the other three runs. |

That is far below the 400,000 requests for each GiB at which sockets should stay unread. The large bodies may use up that memory, but neither this nor the failed fetches were traced.

## Large records

Five rounds killed or froze a writer in a burst of 1 MB records, with a lost or torn WAL object, hung reads, or the death of the first recoverer. All 1,319 records came back. With twelve objects lost, the check failed, as it should.

| The writer's memory; its successor's | Served after, s | Beside it |
|---|---|---|
| The same, 1 or 2 GiB | 7.4 and 7.7 | 0.3.0: 5.6, 6.0 and 6.6 |
| 4 GiB, with a checkpoint each minute; 1 GiB | 11.3 and 17.3 | Before `af58926f`: 17.4, twice |
| That writer; 256 MiB or 1 GiB, with those faults, beside a run of CI | 13 to 43 | One round at `7d013da9`, with 256 MiB: 49, and no loss |

The successor used 1 to 2 s of CPU, so it was waiting. A recovery holds 1.3% of `--memory` in reads, so objects of 14 MB come one at a time.

## Balancers and names

At `e2e107db`, all 13 runs of the review's scripts for surroundings gave no harm, with [the earlier mends](../decisions/balancers.md#the-reviews-scripts). That includes bug 554's: a long-poll took 12.0 s, and an idle connection outlasted 620 s.
The table of balancers passed with 8.0 s at most. It leaves out a pause behind the chart's Service, where the 10 s do not hold. No Envoy and no cloud's balancer was run.

## Not tried

Nodes near their CPU's limit in the recorded runs, and more than seven nodes. The rights of views, keys and the undo. A key's expiry. The clients' own `watch`, and `transport.follow`. Backups and restores of kept streams, and a TTL under a renewed deadline.

## Again, at `449d2364`

Another tester ran these once more, without the controls. The 30 scripts of the review's part 1 and the 13 of its part 2 showed no harm, in their mended copies. Neither did the undo's check, and none of 286 erased streams came back.
The record through an upgrade and nine faults kept all 66,685 acknowledged appends. It broke the rule that healthy streams stall for at most 2 s, in 1,569 of 26,097 cases. All but 70 lay in a 13 s outage of the store. The worst of those 70, of 5.5 s, began in it, and the others were not traced.

3,200 fresh seeds of the simulation's suites of faults passed. Of 140 of `peak`, 800055 and 800139 were still slow 10 s after a burst.
