# Where the time goes

## The question

The brief's deployment has 80 nodes, 40 million streams, 250,000 single appends a second and 300,000 tails. The review of `68a9f1c4` measured a delivery p99 of 0.8 s
there with no fault, where three nodes give 0.17 s, and 106 s until the last stream was back after a kill of all. Neither was traced.

One machine of 32 cores cannot hold that load: the nodes alone took over 50 cores for it. A fraction of the load on 80 processes has the same links, but not the same
writers. So these need the whole, on 80 machines:

1. What do the slowest 1% of the appends wait for: CPU, packets, the store, the database, moves, or a few slow machines?
2. In creating the streams and after a kill of all, when have half, 90% and all of the machines finished, and why are the last ones last?
3. After the new door, the new rule for writers, [thin links](../decisions/thin-links.md) and the replacements in a restart: does the same job keep its promises, also through a power loss and a pause?
4. With relief by wake-ups, replacements on prompt machines, and appends that outwait a backlog: do the promised times hold on machines that are uneven, and how many replacements are best?
   Uneven machines, and the backlog of 250,000 appends a second, cannot be had on one.
5. With a dozen writers, replacements shared by load, and generators that have twice the slack: do the p99 and the restart's 10 s hold? Do the 10 s also hold on a store with a long tail,
   and under S3's limit on a prefix's GETs?

`chaos many-nodes` needs one machine of 32 free cores for its 80 processes, and ours was busy with builds. One such machine answers whether its three variants pass.

A cluster of seven small machines first rehearses the scripts.

## The method

All machines are virtual, on shared hosts, with four cores: 80 for nodes in three zones, 40 for generators, and 8 for the store. PostgreSQL has one of eight cores. A round trip takes 2 ms.
Nodes run `serve --threads 2 --slow-request 400ms`. The store takes 30 to 150 ms and fails 1% of its PUTs, and each node reaches it through a front on its own machine.
Traffic passes through tunnels that use the machines' own cores, so **a packet costs more here than on a network card**. Each figure is of one run. Generator `I` runs:

    freshet-lab bench bulk --urls $URLS --streams 950000 --first $((I * 950000)) --appends 0 --in-flight 3
    freshet-lab bench steady --urls $URLS --admin-urls $ADMIN_URLS --rate 250000 --tailers 300000 --streams 2000000 --zipf 0.6 \
      --sizes mixed --clients mix --workers 2 --share $I/40 --seed $SEED --begin-at $TIME --warm-up 20s --duration 90s --save share-$I.json

The generators stand in for the balancer, by `/ready`. npm's real producers were not run, only their model. The second command ran again with another seed, for a kill of all nodes and their start 3 s later.
[`sample.py`](../../testing/lab/machines/sample.py) read each machine's counters every second, and [`summarise.py`](../../testing/lab/machines/summarise.py) gives the shares below.
The steps are those of `Server-Timing`, which `bench merge` adds up. They leave out the Rust client, which writes a third of the streams.

## At `dd8f31ab`

Every answer was right, and no producer lost a record.

| Phase | Took | The limit, and how it is counted | Half; 90%; the last |
|---|---|---|---|
| Create 38 million streams | 69 s | 14 s: 360,000 creates were in flight, and each needs 0.13 s for the log. Their CPU is 4 s of all cores. | Of the generators: 66; 68; 69 s |
| Create 2 million singly, and attach the tails | 18 s | 6 s: 41,000 in flight, at 0.12 s each | 17; 17; 18 s |
| Steady load: from append to delivery | p50 174 ms, **p99 781** | 120 and 171 ms: the wait for a cut, then the second of the PUTs that begin every 20 ms, by 200,000 draws, and two round trips | The generators' p99s: 760; 890; 1,020 ms |
| A kill of all: from the start until all have joined | 1.7 s | | Of the nodes: 1.4; 1.6; 1.7 s |
| Until the dead logs are fenced | 2.7 s | | 2.1; 2.3; 2.7 s |
| Until the shards are served | 3.8 s | About 1.5 s: an estimate of 15 requests to the store, one after another | 3.3; 3.7; 3.8 s |
| Until every tail has caught up | 11 s | | Of the generators: 9; 10; 11 s |
| Until every stream is served | **12 s** | About 3 s: that 1.5 s, and 1.1 million waiting appends at 800,000 a second | 11; 12; 12 s |

| An append, in ms | All | `wal` | `relay` | `queue` | `hold`, `load` | Elsewhere in the node | Outside the node |
|---|---|---|---|---|---|---|---|
| The typical one | 169 | 144 | 17 | 0 | 0 | 1 | 7 |
| At the 99th percentile | 602 | 361 | 161 | 23 | 7 | 12 | 37 |
| The slowest 1% | 805 | 368 | 179 | 75 | 107 | 16 | 59 |

| Share of a machine's four cores | Computing: Freshet | Sending: the tunnel, the front and the kernel's own threads | Disk | Withheld by the host | Idle | What it waited for |
|---|---|---|---|---|---|---|
| Creating: a writer | 22% | 9% | 0 | 5% | 65% | Moves, and the slowest writer of each batch |
| Creating: 68 standbys | 1% | 2% | 0 | 2% | 96% | Shards |
| Steady: 23 writers | 27% | 35% | 0 | 7% | 31% | A core: the two request threads ran for 0.94 s a second, and stood in the run queue for 0.63 |
| Steady: 57 standbys | 14% | 21% | 0 | 8% | 57% | Requests |
| The 4 s after the shards were served: 78 writers | 29% | 33% | 0 | 8% | 30% | A core, and 12,000 GETs a second for cold streams |
| Steady: the generators | 19% | 31% | 0 | 7% | 43% | Their schedule, on which they were 0.7 ms late at the median, and 4.3 at p99 |
| Steady: the store | 4% | 9% | 0 | 5% | 84% | Its own delays. A bare PUT took 157 ms at p99. |
| Steady: PostgreSQL, of eight cores | 18% | 11% | 0 | 5% | 66% | Statements, which took 0.15 ms on average, and 2 ms at most |

The first column of the last three rows is that machine's own program. A quarter of Freshet's time is in the kernel, mostly for sockets.

### Why the last were last

**The quiet p99 is three slow machines, which kept their shards.** Of 573,000 appends and batch calls that took over 400 ms, 87% belonged to three of the 23 writers. Their hosts withheld 1.1 to 1.7 cores,
against 0.1 from the median writer. The log's loop shares the request threads, so it cut 31 to 34 batches a second there instead of 50, and `wal` took 340 ms.
Four standbys lost as much, and were no trouble.

- **A writer has no slack to lose.** Its two request threads are running or runnable 78% of the time.
- **Relief did not help.** It dismissed clients 98 times, at well writers too, and they came back. After 90 s, two of the three still had 7 shards, while 57 nodes had none.
- **Packets are over half of a writer's work.** It sends and receives 44,000 a second for 11,000 appends. Half are on its links to other nodes.
- **The database and the store are not causes.** We had suspected the heartbeat before each acknowledgement.
- **The longest delivery, of 31 s, was mostly a wait in the client:** no append took over 6.5 s from its first sending. One stream was still draining at 30 records a second after the load had ended.
  That is the pace of a stock producer's five requests in flight, which cannot catch up on a busy stream.

**Creating waited for writers.** It began on three, and had 8 after 16 s, 12 after 24 s, and 23 at the end. Each step moved shards, and a batch waits for its slowest item. The generators finished together, since all wait for the same writers.
The 23 stayed, and their 1,170 PUTs a second made the requests $16,000 a month. Traffic between zones added $3,300.

**After the kill, the last streams waited behind the backlog.** The review's 106 s did not recur. This time 78 nodes each adopted about three shards, and worked off the backlog and 1.3 million cold streams in 4 s.
Then the last streams' clients were in their timeouts and pauses: 160,000 appends had been given up after 3 s. The price came afterwards. Going back to 23 writers took 90 s and 105 handoffs, at up to 7,400 PUTs and
12,000 GETs a second. It also gave twelve shards to a machine that had lost 1.2 cores. When the load then read all streams back, 66,000 reads got 503, and those that we looked up had waited for that machine.

## At `afd8a101`

This has the new door, [one rule for writers](../decisions/one-rule-for-writers.md), [thin links](../decisions/thin-links.md), and replacements in a restart. **The bill and the CPU fell, and the promised times do not hold.** Every answer was right.
These were other machines, and their hosts withheld two and a half times as much from a standby. [The control](#the-control) separates the two causes.

| Phase | Took | The limit, counted as above | Half; 90%; the last |
|---|---|---|---|
| Create 38 million streams | 88 s | 14 s | Of the generators: 83; 85; 88 s |
| Create 2 million singly, and attach the tails | 20 s | 6 s | 18; 19; 20 s |
| Steady load: from append to delivery | p50 237 ms, **p99 1,230** | 155 and 220 ms, since PUTs now begin every 40 ms | The generators' p99s: 1,170; 1,480; 1,570 ms |
| A kill of all: from the start until all have joined | 2.8 s | | Of the nodes: 2.4; 2.7; 2.8 s |
| Until the dead logs are fenced | 4.6 s | | 3.8; 4.3; 4.6 s |
| Until the shards are served | 6.9 s | About 1.5 s | 4.7; 5.7; 6.9 s |
| Until every tail has caught up | 41 s | | Of the generators: 37; 38; 41 s |
| Until every stream is served | **43 s** | About 3 s | 38; 41; 43 s |

| An append, in ms | All | `wal` | `relay` | `queue` | `hold`, `load` | Elsewhere in the node | Outside the node |
|---|---|---|---|---|---|---|---|
| The typical one | 234 | 190 | 29 | 0 | 0 | 1 | 14 |
| At the 99th percentile | 874 | 591 | 204 | 2 | 37 | 4 | 36 |
| The slowest 1% | 1,150 | 615 | 200 | 1 | 298 | 3 | 33 |

| Share of a machine's four cores | Computing | Sending | Disk | Withheld by the host | Idle | What it waited for |
|---|---|---|---|---|---|---|
| Creating: 13 writers | 18% | 9% | 0 | 10% | 65% | Moves, and the slowest writer of each batch |
| Creating: 66 standbys | 1% | 3% | 0 | 5% | 92% | Shards |
| Steady: 18 writers | 24% | 29% | 0 | 13% | 34% | A core: the request threads ran for 0.73 s a second, and stood in the run queue for 0.58 |
| Steady: 62 standbys | 11% | 19% | 0 | 20% | 50% | Requests |
| The 30 s after the shards were served: 35 writers | 24% | 27% | 0 | 18% | 31% | A core, on the starved ones |
| Steady: the generators | 19% | 26% | 0 | 17% | 38% | Their schedule: 0.8 ms late at the median, and 12 at p99 |
| Steady: the store | 3% | 7% | 0 | 7% | 85% | Its own delays. A bare PUT took 159 ms at p99. |
| Steady: PostgreSQL, of eight cores | 17% | 8% | 0 | 43% | 32% | Its host. A heartbeat's statement took 0.2 ms on average, and 60 at most. |

The generators had less slack this time. Five of them added 60 to 70 ms at the median. The other 35 still had p99s of over a second.

| | `dd8f31ab` | `afd8a101` |
|---|---|---|
| Writers; PUTs a second; requests a month | 23; 1,170; $16,000 | 18; 570; $8,100 |
| All nodes' request threads, in cores | 52 | 38 |
| A standby's wake-ups of those threads for each append | 1.2 | 0.8 |
| Segments for each append: between nodes; with clients | 1.5; 4.2 | 0.6; 4.2 |

A third load met three faults, 20 and 33 s apart. Only the 29 nodes that were hurt were sealed. Stock producers dropped 1,178 records, and we did not trace at which nodes.

| Fault | Sealed after | The longest that a stream was away at a well node: half; 90%; the last of those nodes | The longest that a tail was late |
|---|---|---|---|
| A writer is cut off and loses power | 1 to 1.6 s | 2.9; 3.0; 3.0 s | 4.6 s |
| A writer pauses for 20 s | 1.2 s | 3.8; 4.1; 4.3 s | 2.6 s |
| A zone of 27 nodes is cut off for 20 s | 1 to 2.3 s | 11; 14; 15 s | 12 s |

### Why the last were last

**One writer made 63% of the slow appends, and kept its shards for all 90 s.** Its host withheld 2.2 cores, its PUTs took 217 ms against 100, and `wal` took 520. Relief goes by how busy the request threads are,
from 80% on. A host that withholds a core also delays the threads' wake-ups, which does not count as busy. That node first acted after 85 s, at a reading of 87%. Moving the log's writer off those threads also took its work out of that reading.
Two other writers did give up their shards, and the appends that were held meanwhile waited for over 3 s.

**The typical append pays for the lower bill.** A writer now cuts 25 batches a second, and an append needs two objects. That is 34 ms at the median and 49 at p99, before any queue.

**After the kill, starved machines were among the 36 replacements.** Three had lost 2.2 to 2.5 cores. Each had seven shards, could not work off their backlog, and released none in the first 30 s.
Requests were refused for 30 s, and **stock producers dropped 111,000 records.** Over 200,000 appends a second were accepted from the fifth second on, but for one. In the first run 78 nodes had shared the backlog.

**Creating began on one writer,** and had three after 8 s and ten after 16.

## The control

We then ran `dd8f31ab` on the second run's machines, with a new database and an empty store. It had 45 quiet seconds and then the kill. Its load began 35 s after the streams were created, and the others' after 80 s.

| | `dd8f31ab`, first machines | `dd8f31ab`, second machines | `afd8a101`, second machines |
|---|---|---|---|
| Cores withheld from a standby, on average | 0.32 | 0.78 | 0.82 |
| Creating 38 million streams | 69 s | 107 s | 88 s |
| Delivery p50; p99 | 174; 781 ms | 272; 4,200 ms | 237; 1,230 ms |
| Writers under the steady load | 23 | 28, rising to 45 | 18 |
| A standby's request threads, in cores | 0.54 | 0.62 | 0.41 |
| After the kill: the last stream; the last tail | 12; 11 s | 38; 47 s | 43; 41 s |
| Records that stock producers dropped | 0 | 8,500 | 111,000 |

**The machines matter more than the code.** On the same machines, the new code has under a third of the p99, and its restart is no quicker. We had first blamed the replacements for the 43 s. But the old code, which was already behind
when it was killed, took nearly as long with all 80 nodes adopting. The replacements may explain the dropped records.

## At `b87afa50`

This has [relief by wake-ups](../decisions/late-machines.md), [more and prompter replacements](../decisions/a-restart-of-all.md#which-machines-and-how-many), [appends that outwait a backlog](../decisions/outwaiting-a-backlog.md), and [a mended generator](../bugs/bug-394-restart-of-eighty-nodes.md).
**No answer was wrong, no healthy node was sealed, and the bill holds. The p99 and the restart's 10 s do not.**

The method differs. Nodes had five cores, one of them for the tunnels, and the store's machines three. So the tables above are no control for these. The load had `--follow-goaway`, and 160 of npm's real producers.
The hosts withheld 0.68 cores from a standby, against 0.82 at `afd8a101`. There were two runs, A and B, one after the other. Each had 60 quiet seconds, and then a load with a power loss, a pause, a zone's cut and, 30 s after that ended, a kill of all.
A's quiet seconds began three minutes after the streams were created.

| | Must | A | B |
|---|---|---|---|
| Delivery p50; p99, with no fault | 300 ms | 202; **451** | 189; **378** |
| The same, of the generators that kept their schedule within 10 ms at p99 | | 199; **358**, of 32 | 186; 278, of 35 |
| The longest wait: all; those generators | 2 s | **2.3**; 1.8 | **2.3**; 1.9 |
| Writers; requests a month | $9,000 | 18; $8,300 | 14; $7,500 |
| A power loss. The longest away, by the client's first node, if that is well: half; 90%; the last | 3 s | 2.4; 2.6; **3.4** | 2.5; 2.7; **4.2** |
| A pause of 20 s | 4 s | 2.5; 2.6; 2.8 | 2.9; 3.0; 3.2 |
| A zone | 8 s | 4.3; 5.5; **8.8** | 4.8; 5.3; 7.7 |
| Those three for any client, less one attempt at an ejected node | | 3.0; 3.0; 6.7 | 3.5; 3.9; 5.4 |
| Records that stock producers dropped | 0 at well nodes | 17, as the cut zone came back | 0 |

A dismissed client goes to any node, so some clients of well nodes were at the hurt one. The refusals that were logged beside the 17 records are of a node of the cut zone. The real producers lost nothing.

| Phase | The limit, counted as above | A: half; 90%; the last | B |
|---|---|---|---|
| Create 38 million streams | 14 s | Of the generators: 59; 60; 61 s | |
| Create 2 million singly, and attach the tails | 6 s | 18; 18; 24 s | |
| The generators' p99s | 223 ms with 18 writers, and 202 with 14 | 359; 553; 1,090 ms | 275; 373; 863 ms |
| A kill of all: from the start until all have joined | | Of the nodes: 1.4; 1.6; 1.7 s | 1.5; 1.8; 2.0 s |
| Until the dead logs are fenced | | 2.5; 3.5; 3.7 s | 2.6; 6.3; 8.0 s |
| Until the shards are served | About 1.5 s | Of 40 replacements: 3.9; 4.1; 4.1 s | 6.6; 8.4; 9.2 s |
| Until every stream is served (must: 10 s) | About 3 s, or 7 with the stock clients' backoff | Of the generators: 7.1; 8.1; **10.4 s** | 15; 16; **16 s** |
| Until every tail has caught up (must: 20 s) | The same | 7.5; 11; 12 s | 18; 19; 19.7 s |

| An append of B, in ms | `wal` | `relay` | `queue`, `hold`, `load` | Elsewhere in the node | Outside the node |
|---|---|---|---|---|---|
| The typical one | 158 | 20 | 0 | 1 | 7 |
| At the 99th percentile | 183 | 31 | 0 | 1 | 120 |
| The slowest 1% | 175 | 29 | 0 | 1 | 206 |

| Share of a machine's cores | Computing | Sending | Disk | Withheld by the host | Idle | What it waited for |
|---|---|---|---|---|---|---|
| Creating: 15 writers | 13% | 7% | 0 | 5% | 76% | Further writers, and the moves to them |
| B, steady: the writers | 18% | 26% | 0 | 6% | 49% | The store. The request threads ran for 0.69 s a second, and stood in the run queue for 0.33 |
| The standbys | 6% | 16% | 0 | 14% | 64% | Requests |
| The generators | 17% | 28% | 0 | 12% | 44% | Their schedule: 0.7 ms late at the median, and 11 at p99. **Five had no slack,** and one had lost 2.4 of its 4 cores |
| The store | 3% | 9% | 0 | 8% | 81% | Its own delays. A bare PUT took 153 ms at p99. |
| PostgreSQL, of eight cores | 20% | 11% | 0 | 11% | 58% | Statements |
| A, the 4 s after the shards were served: the replacements | 23% | 28% | 0 | 5% | 44% | Cold streams, and the clients' return |

### Why the last were last

**The slowest 1% now wait outside the nodes,** and mostly in a few starved generators. Writers are now the better machines: they lost 0.3 to 0.5 cores, and standbys 0.7.
In A the typical generator missed the 300 ms too. Its 18 writers cut only 25 batches a second each, and had lost more of their cores than B's.

**In A's restart the last streams were stock producers' of three generators,** 2 to 3 s after all others. We did not trace them.

**In B's restart the store had no slack.** One of its eight machines lost 2.1 of its 3 cores throughout, and a tenth of the writers' PUTs took over 200 ms. Each of a recovery's many requests in a row can meet that machine, so the last was fenced after 8 s.
The cluster was also still spread over 23 writers after the zone's cut. That allowed two replacements for each, although eleven had most of the load, and theirs got up to 24 shards.

**Reading everything back met a starved writer.** In A, 35,000 reads got 503 after 9.5 s. All that were logged had waited for one writer that had lost 3 of its 5 cores, and was not replaced within those 20 s.

### An earlier run, on other machines

That was `9f5ad791` with the renewal, the replacements and the generator's fix. A standby had lost 0.55 cores.

| Writers | Delivery p50; p99 | Requests a month | A power loss; a pause; a zone, at the last well node | A kill of all |
|---|---|---|---|---|
| 33, which creating the streams had raised | 187; 283 ms, and 192; 400 later | $14,500; $15,300 | | 6.1 s |
| 9, which we forced by weights, and which rose to 11 | 169; 272 ms, for 29 s | $8,600 | 4.6; 2.9; 5.7 s | 7.0 s |

It found three faults, which were then mended. Each of relief's moves restarted the wait before writers are removed, so the 33 stayed. A replaced writer's whole load went to one standby, and streams were away for 9.5 s.
And a node that woke from its pause was ready while it refused all changes, for which stock producers dropped 1,263 records. In A and B they dropped none then.

## How many writers

This was `d9c80115` with [a dozen writers](../decisions/one-rule-for-writers.md#a-dozen-writers-among-80-nodes) and replacements shared by the writers' hashes. There were 80 generators of three cores, and the store's machines had four.
The hosts withheld less, 0.36 cores from a standby, but their cores were slower: a standby's tunnel took 42% more time than at `b87afa50`, and its request threads 51% more, for 8% more packets.
Each row is about 45 s of one run, in this order.

| Writers | A generator's threads | Delivery p50; p99 | A writer's request threads, in cores | Requests a month |
|---|---|---|---|---|
| 12, from 26 in one step of 50 s | 2 | 226; 384 ms | 0.97 | $6,900 |
| 18, soon after a restart | 1 | 216; 696 ms | | |
| 18, soon after another | 1 | 204; 354 ms | 0.86 | |
| 16, of which two were replaced meanwhile | 2 | 232; 503 ms | 0.92 | $8,100 |

**A writer's CPU hardly depends on how many there are,** so the dozen stayed. But **a wrong guess** was that they would be clearly quicker: their PUTs took 103 to 129 ms where 18 writers' took 96 to 116, and their tunnels were two thirds busy.
The rows differ by less than one setting does from minute to minute, so they show a lower bill and no gain in time. Two threads in each of 80 generators doubled the connections, and were not kept.

| A kill of all, from the start | Shards served: half; 90%; the last | The last stream | The last tail | Records dropped |
|---|---|---|---|---|
| The usual store | 3.7; 4.1; 4.2 s | 6.7 s, but **10.5** at one generator | 7 s | 0 |
| `log-normal:40-400`, and 60 MB/s for each request | 4.1; 4.8; 5.2 s | **10.4 s** | 8 s | 0 |
| 5,500 GETs a second for each prefix, as 687 at each of the store's eight parts | 5.0; 5.7; 6.3 s | **10.2 s** | 8 s | 0 |

No healthy node was sealed, by the logs of 76 of the 80. The other four were too large to fetch.

## At `60f29fdb`

This is the release's code, with the generators and the store of the section above, and `--workers 1`. The hosts withheld 0.35 cores from a standby. Runs A and B followed each other on one cluster, with the faults of `b87afa50`.
Each run's quiet minute began once the writers had come to rest, after 150 and 115 s of load. **No answer was wrong, and no healthy node was sealed. Each run misses some of the times.**

| | Must | A | B |
|---|---|---|---|
| Delivery p50; p99, with no fault | 300 ms | 189; **309** | 172; 282 |
| The same, of the generators that kept their schedule within 10 ms at p99 | | 188; 292, of 76 | 171; 274, of 75 |
| The longest wait in that minute | 2 s | **3.1** at one starved generator, and 0.7 at the others | 0.8 |
| The longest wait in the warm-up, in which writers were removed and replaced | 2 s | **2.3** at the 76 | **2.5** |
| Writers; requests a month | $9,000 | 12; $7,100 | 10; $7,000 |
| A power loss. The longest away, by the client's first node, if that is well: half; 90%; the last | 3 s | 2.8; 2.9; 2.9 | 2.5; 2.6; **3.3** |
| A pause of 20 s | 4 s | 2.6; 2.7; 2.7 | 2.2; 2.3; 2.8 |
| A zone | 8 s | 3.6; 3.8; 5.7 | 4.1; 4.9; 5.8 |
| Those three for any client, of hurt nodes too | | 3.1; 3.3; 5.1 | 3.5; 3.3; 9.1 |
| Records that stock producers dropped | 0 at well nodes | 1, as the cut zone came back. The only refusal logged then is of that zone. | 0 |

The row for any client goes by when a stream was unavailable, and the rows above it by its waits, so either can be the longer.

| Phase | The limit, counted as above | A: half; 90%; the last | B |
|---|---|---|---|
| Create 38 million streams | 14 s | Of the generators: 60; 62; 63 s | |
| Create 2 million singly, and attach the tails | 6 s | 17; 17; 18 s | |
| The generators' p99s | 192 ms with 12 writers, and 180 with 10 | 290; 308; 1,510 ms | 273; 290; 395 ms |
| A kill of all: from the start until all have joined | | Of the nodes: 1.4; 1.6; 1.7 s | 1.4; 1.5; 1.7 s |
| Until the dead logs are fenced | | 2.3; 3.3; 3.7 s | 2.1; 3.8; 4.1 s |
| Until the shards are served | About 1.5 s | Of 38 adoptions: 3.7; 4.0; 4.2 s | Of 53: 4.3; 4.5; 4.7 s |
| Until every stream is served (must: 10 s) | About 3 s, or 7 with the stock clients' backoff | By the client's first node: 6.6; 6.7; 6.8 s | 7.1; 7.4; 8.0 s |
| Until no tail is 2 s behind the acknowledgements (must: 20 s) | The same | The last: 5 s | 5 s |
| Until the delivery p99 is under a second | | 9 s | **Not within the load's last 27 s** |

| An append of A; of B, in ms | `wal` | `relay` | `queue`, `hold`, `load` | Elsewhere in the node | Outside the node |
|---|---|---|---|---|---|
| The typical one | 157; 142 | 22; 20 | 0 | 1 | 6; 6 |
| At the 99th percentile | 226; 203 | 45; 51 | 0 | 1 | 24; 17 |
| The slowest 1% | 228; 221 | 47; 61 | 1 | 1 | 73; 19 |

| Share of a machine's cores | Computing | Sending | Disk | Withheld by the host | Idle | What it waited for |
|---|---|---|---|---|---|---|
| Creating: 10 writers | 19% | 8% | 0 | 3% | 71% | Further writers, and the moves to them |
| B, steady: the writers | 21% | 28% | 0 | 4% | 47% | The store. The request threads ran for 0.75 s a second, and stood in the run queue for 0.38 |
| The standbys | 6% | 17% | 0 | 7% | 69% | Requests |
| The generators | 13% | 29% | 0 | 8% | 50% | Their schedule: 0.7 ms late at the median, and 4.6 at p99. Five were 10 to 25 ms late at p99. In A four were 15 to 113 ms late. |
| The store | 2% | 7% | 0 | 2% | 90% | Its own delays. A bare PUT took 169 ms at p99, and 155 in A. |
| PostgreSQL, of eight cores | 19% | 12% | 0 | 2% | 68% | Statements |
| A, the 4 s after the shards were served: the replacements | 24% | 31% | 0 | 3% | 43% | The backlog, and cold streams |

### Why the last were last

**A's p99 and its longest wait are one generator's,** which fell 113 ms behind its schedule at p99. The slowest 1% of B waited in `wal`, as the typical append does.

**After B's kill, deliveries took 1 to 5 s at p99 until the load ended.** Every stream was served, and two of the store's eight machines had lost half of their cores meanwhile. We did not trace the waits to them.

**Reading everything back at once still meets refusals.** After B's faults 58,000 reads got 503, and were answered when they were sent again.

### A restart that spares one node

Two more kills were to repeat the [slow and the limited store](#how-many-writers) with this code. By a fault in our scripts, which we did not trace, one node was not killed. So they tested another case, and **it failed.**

| 79 of 80 nodes are killed, and start 3 s later | Shards served: half; 90%; the last | The last stream | The last tail | Records that stock producers dropped |
|---|---|---|---|---|
| `log-normal:40-400`, and 60 MB/s for each request | 4.3; 4.7; 7.2 s | **51 s** | **48 s** | **129,000** |
| 5,500 GETs a second for each prefix, 12 s after that had ended | 8.0; 8.8; 9.0 s | **39 s** | **About 35 s** | **47,000** |

The real producers of npm dropped 45,000 more. No acknowledged record was lost, no answer was wrong, and only the killed nodes were sealed.

The clients went to the only node that answered. It had 46,000 tails where it had had 3,800, and received 80 to 90 MB a second where it had received 2. It had shards too, and nearly all refusals that were logged in the first case name it as their owner.
So the likely cause is the survivor and not the store, since the same stores had cost 10.4 and 10.2 s in a kill of all 80. That was older code, and the two causes were not separated.
[Replacements](../decisions/a-restart-of-all.md) are chosen only by a node that has started after the failure, so an old coordinator uses none.

## What stands in the way

1. **A survivor of a restart gets the clients and shards at once.** It should take no more than its share of either while the others start.
2. **The p99 is 100 ms over its limit,** and the limit is at the aim of 200 ms. The links add 45 to 50 ms at p99, and the rest is in `wal` and at the clients. More batches would cost more than the aim for the bill allows.
3. **A move holds appends for about 2 s,** so the longest wait is missed whenever writers are removed or replaced.
4. **A restart spends 4 s before the first append,** in requests to the store and the database that follow one another. A slower store adds 1 to 2 s, and then the 10 s are missed.
5. **A power loss takes 2.5 to 2.8 s at the median,** of which 1.2 is the silence before the seal.
6. **Sending is over half of a writer's work,** and most segments are [the clients'](../decisions/thin-links.md#what-stands-in-the-way).

The largest target was not run again, since [an eighth of it](the-target-on-many-machines.md#an-eighth-after-the-new-door) misses its p99.
