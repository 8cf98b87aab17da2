# One rule for writers

**Status:** in use. It replaces the rules of [Writers follow the load](writers.md), and changes [relief](slow-nodes.md).

## The problem

Three nodes cost $1,171 a month at 50 appends a second and $2,042 at 1,000, because three writers each cut 50 batches a second. And 80 nodes had 23 writers where their
requests asked for 8, at $16,000. Four rules added writers: requests, indexes, a backlog, and being far busier than the standbys. The last two kept them for an hour, and none
was removed while they were over half busy. Relief compared a writer with all nodes, most of which are standbys, and dismissed clients 98 times in 90 s.

## The rule

[`writers.rs`](../../crates/core/src/cluster/writers.rs) keeps the fewest writers that are each under half full. Each resource gives a fullness, and the sum over the writers, divided by a half, is the number.

- **CPU is what owning takes of the room that relaying leaves.** The standbys' median stands for relaying. A writer's whole CPU would ask for writers that cannot help, since no move relieves it of its clients.
- **`--writer-load` stays, as the WAL's limit.** It bounds what a failover loads and replays, and with large records it is 160 MB a second. It no longer depends on the threads, since CPU is measured.
- **No field was added to the heartbeat,** so a coordinator of either release reads all that it needs. While a node of 0.3.0 is a member there are three writers, since it calls nothing less balanced.
- **Writers that a backlog has added go after two minutes.** Only if that removal has to be taken back do they stay for an hour.

## The PUTs

Each writer computes its rate from its own calls and the number of writers, so nothing is sent between nodes.

| Option | Why not |
|---|---|
| A rate by the writer's own load alone | One writer at 10,000 a second needs 50 PUTs for today's p99. Twenty writers at 12,500 each would then cost $13,000. |
| The cluster's PUTs as the root of its load, which minimises the bill plus the waits | Three writers at 30,000 a second would get 29 each, so the p99 would rise with the load. |
| **The cluster's load sets 20 to 50, and more than three writers share 150, with 25 each at least and one for 750 calls** | Kept. At 250,000 a second that is 333 PUTs for any number of writers from 4 to 13. |

The rise to 100 for very busy writers is kept. It is the same one PUT for 750 calls, and so costs nothing beyond that budget.
A store that answers within 12 ms keeps 50 batches a second: a wait of 50 ms would be nearly all of an append's time there, and its PUTs are free or cheap.

## Measurements

Three nodes with default flags but for their threads, in release builds, three runs each. The first two rows ran side by side with 0.3.0 on a very busy machine, where its p99 was 7 ms over the usual.
The others ran in turn with it on 32 quiet cores.

| | `68a9f1c4` | Now | Target |
|---|---|---|---|
| 50 appends a second: requests a month | $1,090; 1,064; 1,071 | $297; 293; 295 | $320 |
| Delivery p99, ms | 197; 194; 196 | 247; 252; 251 | 260 |
| 1,000 a second | $2,037; 2,033; 2,032 | $300; 299; 298 | $320 |
| Delivery p99 | 185; 187; 186 | 257; **261**; 254 | 260 |
| 10,000 a second | $2,022; 2,032; 2,027 | $678; 680; 681 | $750 |
| Delivery p99 | 178; 179; 179 | 181; 182; 181 | As before |
| The longest wait after a writer's kill, s | 0.96; 0.94; 1.13 | 1.15; 1.09; 1.25 | 1.5 |
| In a surge from 100 to 100,000 a second | 0.41; 0.44; 0.49 | 1.79; 1.57; 1.87 | 2 |

    freshet-lab bench steady --rate 50 --streams 2000 --tailers 2000 --workers 1 --warm-up 80s --duration 100s -- --threads 2
    freshet-lab bench steady --rate 10000 --warm-up 40s --duration 30s -- --threads 2
    freshet-lab chaos small-cluster

At 1,000 a second, one writer by itself gives the 10,000 row's bill, and 20 batches save the rest. In the surge the count rose within 2 s, and ten shards were released 2 s later.
The writer's CPU was then only half full, so the long waits are probably those of the move and its cold loads. A quicker move would shorten them.

No seed failed of 140 fresh ones of `--suite peak`, or of 12 of `mass`, where 2 of the same 12 had failed before. Nor did any of 1,000 of `one-writer`, with the first version of the rule.

Since `4898a23a` the least is 21 batches a second. Side by side with `e2e107db`, in release builds, 1,000 appends a second gave 241, 242 and 242 ms for $312 to $315, against 250, 246 and 247 ms for $297 to $300.
On a crowded machine, development builds gave 263 to 267 against 263 to 273. [Many writers share more](late-machines.md#fewer-writers-with-more-batches) than the table above says.

## What we got wrong

| First version | What showed it | Now |
|---|---|---|
| Only half full, without "a load that needs over half of the nodes gets them all" | 2 of 70 fresh seeds of `--suite peak` failed, against none before. In both, the last standby became a writer in the midst of the trouble, and its moves fell into the recovery. | That clause is back, as the room to lose a zone. |
| CPU may ask for any number of writers | On 80 machines, 23 writers were 71% busy and the standbys 29%. That is 59% full, and asks for 30. But nine writers had used only a fifth more CPU each: most of it goes to 79 links, whatever a writer owns. The count would have run away to all nodes. | CPU asks for at most twice what the requests do. Only a backlog goes further. |
| New writers get their shards after the splits, a quarter at a time | In a surge on one writer, the splits took 3.5 s and the moves 4.3 s more. | Overwhelmed writers move the new ones' shares at once and unsplit. An only writer waits 1 s, not 3, and gets two more. |
| The wait before a removal grows with each one that is taken back | In a model, a harmless removal reset it, and the count changed 22 times in three hours. | The number before a failed removal is kept for an hour: six changes at most. |
| A starved writer waives a third after an unbroken spell 20 points above its peers | On 80 machines such writers read 86 to 97% against their peers' 71, so the spell kept breaking. With a third fewer shards they still read 87. | The time above counts against the time below, 2.5 times less idle time is enough, and a standby takes the whole place. |

The bound on CPU and the last row rest on the logs of one run on 80 machines, with the earlier rules.

## A dozen writers among 80 nodes

On 80 machines the brief's load had requests for 7.8 writers. Its CPU asked for 10 where there were 9, for 12 where there were 18, and for over 15 where there were 35, since each writer's links count again.
So the 35 that creating the streams had raised went to 18, and four minutes later to 14. Each of those writers cut fewer batches, and each step moved shards.

| Option | Verdict |
|---|---|
| CPU asks for at most a third more than the requests, in every cluster | Not built. A small cluster has few links, so its CPU is real work. |
| **The same from 40 nodes on** | Kept. It gives 12 for that load. A backlog can still ask for more. |
| A removal leaves a third of the writers, and not half | Not landed. The eighth of the target paused for two minutes and came back to three writers of six, which cost waits of 24 s. Two would have been worse. |
| **A removal leaves half, but only 12 of 24 to 36, and a third of more** | Kept. 35 become 12 in one step. |
| A shorter wait before a removal | Not built, for the same pause. |
| 480 batches a second for the cluster, and not 420 | Not built. By calculation it gains 9 ms for $780 a month, which leaves no room under $9,000. |

The same three of 12 seeds of `--suite mass` fail with and without these changes, and none of 40 of `peak`.

## A ring's first lap: not shortened

A ring has 1,382 keys, and each needs a blank once. That doubles the PUTs for 69 s at 20 batches a second, and happens once an hour: $6 a month, or 2% of the bill at 50 appends a second.
So the month's bill is not doubled, but a measurement in the first minute is.

| Option | Why not |
|---|---|
| Fewer batches in the first lap | At 10 a second the p99 is 359 ms. |
| A smaller ring for all | A WAL has one size for life, and the only writer is the one that grows. A lap of 400 slots lasts 4 s at 100 batches a second, which is less than a checkpoint and its marker. Each overrun begins a new ring, so a busy writer would pay double for good. |
| A ring that grows in its first lap | Its keys so far stay the same, and statements already merge by the larger size. But a sealer that searches beyond the chosen slots would have a third place to look, and the map must learn of the size before a trim point passes it. That needs the model first, and saves $5 a month. |

## Still open

- **`one_small_node_that_replaces_thirty_serves_a_read_of_every_stream_within_ten_seconds` has no margin left.** At `2c4ddec6`, 12 of its seeds took 7.9 to 9.4 s. At `62e97a80` its 24 took 8.2 to 10.0 s, and one failed.
  Another had failed at `1d4bef8e`. In a seed of 9.9 s, the lone node waited 3.2 s for others to join, had its shards after 4.6 s, and took 5.3 s over the cold reads, which [wait for memory](../bugs/bug-70-mass-suite.md).
  The cluster now has 10 to 19 owners before the kill, where it had 13 to 28. Busier owners probably leave more runs in each shard, but that was not measured. The wait or the reads must get shorter.
- **A sudden rise can be followed in two steps.** The new count goes by the lowest sample of the 3 s, and the first of those may cover only a part of the rise: 3, 4 and then 7 writers in `--suite mass`. So it was before.
- **On 80 machines** the rule keeps [10 to 12 writers](../measurements/where-the-time-goes.md#at-60f29fdb). Each removal or replacement holds appends for about 2 s.
