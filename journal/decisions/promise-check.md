# Holding the server to its documents

**Status:** in use.

The other checks were written with the server in view. `scripts/promise-check` was written from the
README, `docs/`, `--help` and the protocol alone, in Python's standard library, with curl and its libnghttp2 for HTTP/2,
OpenSSL for signatures, and the AWS CLI for the restore drill. It takes about seven minutes after the build, and exits with 1 if anything is
broken. It has found 25 faults in the server or its documents: [Findings](#findings) says what became of each.
[The list of promises](../../testing/promises.md) says which stage checks which. No run has found a lost or wrong record. [The last check](#the-last-check) has the latest results.
`--only` picks a stage, `--drill` some drills, `--judge` judges a saved record again, and `FRESHET_BIN` names a server that is already built.

Twelve stages run at once. In every cluster each of four nodes is behind proxies of its own, and the store
takes 30-150 ms and fails 1% of PUTs. A cut holds its bytes, and delivers them late.

- **Outages.** About 450 appends and 200 reads a second, and 108 tails (SSE, long-poll, `/v1/tail`). The node with
  the most busy streams is killed, paused, cut from the database, the store and its peers, terminated, and woken
  with only the store in reach. Then one is killed and another paused, the steward is killed, the database and
  the store are cut from all, all are killed, one is drained, and streams are pinned to one. A fault is held for
  13 s, so that mending it cannot be what keeps P4. This is the stage that is held to the promised times.
- **Churn.** A cluster with tokens, behind PgBouncer, that grows from one node and splits its shards. In four
  minutes it meets about 55 short faults, among them one-way cuts and kills in the middle of a drain, a recovery or
  an answer, while shards are pinned at random: over 2,000 changes of owner. Clients use every feature meanwhile.
  In 360 *families* of three names they race to create, fork, append, close, trim, delete, read and list, and
  each family's history must have one order in which a model of the documents gives every answer.
- **Crowds.** The churn's faults for 150 s, under other clients. Over 30,000 producers on two streams go on, repeat
  old appends, take new epochs and send stale ones, and each knows the answer that it is due. Two streams take bodies of
  8 MiB. And 48 streams with a TTL of 4 s are kept alive only by one tail each, half of which come back late on purpose.
- **Mishaps.** The outages' load and large bodies, on a PostgreSQL with a synchronous standby. The primary crashes, falls
  silent, comes back after it was replaced, and loses its standby. Twice it shows commits that the standby lacks, by
  cancelled waits and a restart, while a node is dead and shards move, and then fails over. Nodes restart on a wrong
  `--store`. One shares a core with seven busy loops under a flood. Two are cut from the store, and three are stopped
  together. Last, an old backup is put back under the running nodes.
- **Floods.** Each node can send the store 1 MB/s. One tenant keeps about 200 appends of 24 KB in flight, beside another's
  steady load: plain ones, pipelined producers, batches, many on one HTTP/2 connection, and some with `Prefer: wait=2`.
  After 25 s nodes are killed, paused, cut off and terminated.
- **Copies.** Beside the steady load, the restore drill is taken out of `docs/operating.md` and run, with only its ports
  changed. Then nodes and `adopt-copy` are given each mix of originals and copies, before and after the copies are adopted.
- **Rebuilds.** The steady load, the crowd of producers and the families. The database is dropped three times, and `freshet rebuild`
  runs 5 s later. Two nodes then start afresh, and clients use them beside two old ones. The first time, the old nodes just run on.
  The second time they are paused, and the rebuild goes over an old backup and is killed at three steps. The third time a node has
  just died, and the old nodes' last PUTs arrive once the new ones serve. Four more rebuilds, beside a working cluster, must do nothing.
- **Feeds.** The churn's faults and splits for three minutes, with tokens and `--tenants`. Seven followers of the change feed hang up at any
  line, sleep, or start late. Four workers of a group join, leave, vanish and outlast their leases, and exports are killed. Most streams are
  written once, so that no later change can hide a missed one. Tokens with narrow rights try every kind of request, and others are revoked.
- **Zones.** The same feeds, with the WAL in three log buckets. One bucket falls silent, resets connections or is emptied, while nodes are killed,
  paused and cut off. A writer and its recoverer are made to share only one bucket. Backups and erasures run throughout. Last, the database
  is lost together with every node and a log bucket, and rebuilt.
- **Blackouts.** The same feeds, through 133 s without the database, in which one writer is killed and another paused. The second is killed as the database
  returns. Then the database is dropped, every node dies within 28 s, and it is rebuilt.
- **Strains.** Nodes whose clocks are a day apart, under 200,000 scattered names, records of 8 MiB, and the TypeScript and Python clients.
- **Drills.** Single nodes on SQLite and a directory, for what needs a special set-up or would ruin a cluster.

Those loads are light. Two more stages keep the nodes busy. Each needs six quiet cores, so it runs only when `--only` names it, and CI does not run it.

- **Peaks.** Three writers have one thread and one core each, and 1.7 million idle streams. `freshet-lab` adds a load that is calibrated to 68% and then 82% of their CPU.
  The recorded clients are the steady load over HTTP/1.1 and over shared HTTP/2 connections, the feeds, the families, the command line, the TypeScript, Python and npm clients, and a webhook.
  Others claim, page, change settings, append with a trim, and repeat a deleted stream's first record. Of 17 faults, five are double, and one is an overload.
- **Zoned peaks.** The same clients, with the WAL in three fast log buckets. In five of 11 faults one bucket is silent, down or emptied while nodes fail.
  These nodes reach the store directly, so **no busy node with log buckets is ever cut from the store**. The zones do that at a light load.

Each check says how many cases it judged, and runs twice: on the record, and on a copy doctored to
break it (`forgeries.py`). One with no cases, or that misses its forgery, fails. A drill compares answers with
those written beside them, so its forgery shows little; where it could pass for the wrong reason it has a control.
When one acknowledged change in a real family was relabelled as refused, the model noticed 100 of 100 deletes, 96
of 96 forks, 99 of 100 creates and 85 of 100 appends. A write that is deleted before anyone looks leaves no trace.

## The last check

It ran twice, on six cores of a shared machine. Other programs and the machine's host often took a part of those cores, so its times are upper bounds.

### The first pass

| What | Commit | Load average | Result |
|---|---|---|---|
| The twelve stages, four at a time | `32ccb2a6` | 75-134 | 401 of 404 checks held. The other three were faults of the check: see below. |
| Peaks, at 67 to 97% of the CPU before a fault | `07226fb3` | 38-134 | A pause at 97% held appends for 6.9 s, where 5 are allowed. In five faults, a stream of the background load waited for 12 to 19 s. Three safety checks and the check of claims were void, since two clients drew the same values, and three more had wrong rules. The other 55 held. |
| Peaks | `7afdcd06` | 74-155 | No verdict. Others took up to 66% of the nodes' cores, which misled the calibration into an overload. One background load never ended, the judge failed on its missing report, and there was no time to judge again. |
| Zoned peaks | `7afdcd06` | 122-144 | It did not finish. The check's proxy to the store stalled for up to 5 s at a time, so nodes were sealed, and shards stayed away for minutes. |
| Zoned peaks without that proxy, at 62 to 74% | `7afdcd06` | 88-102 | All 64 checks held, on 206,443 acknowledgements. The longest wait was 2.9 s, and 7.3 s in the background load. |

The three faults of the twelve stages:

- A drill still demanded what [bug 7](listing-a-sealed-ring.md) did: that shards are served before a forgotten gap is found. It now demands that they are not.
- The search for one family's order ran out of its budget. It now tries again without the unknown changes that no read has shown, and finds an order.
- The zones completed three backups, where their control needs four. Their proxy to the store was stalled for over half of the time.
  Without it, a backup took 13 to 17 s, whether a log bucket was silent, down or emptied, or a node was killed every 6 s.

Scripts that are not in this repository tried what no stage does:

| What | Commit | Result |
|---|---|---|
| Packs with three log buckets: a model of 500 streams, through 67 faults, splits and moves, and 30 faults of a log bucket | `32ccb2a6` | No wrong answer in 554,000 records read. After ten purges, none of the four buckets had a dead record. |
| A rolling upgrade to the mock of the next release, its rollback and the upgrade again, with log buckets | `32ccb2a6` | None of 72,358 plain appends failed, and the longest took 1.04 s. |
| Four mixes of those releases through 40 faults while log buckets failed, and two upgrades from killed nodes of `67822936` | `32ccb2a6` | All 128,952 records were read back. |
| Copies in the WAL while the uploads of runs hang for 34 s | `32ccb2a6` | Each of 5,795 records was in at least two objects. With `--log-single-copy`, the control, 1,339 of 1,772 were in one. |
| [Eras](eras-for-copies.md): four chains of five copies, whose commands and first nodes were killed | `7afdcd06` | 33,268 reads at earlier offsets were right, and 11,348 at later ones got 404. |
| Bug 260: a node with tokens, short of CPU for 18 s and for 36 s, under clients that wait | `7afdcd06` | It recovered within 8 s both times. Its queue had reached 8 and 12 s. |
| The same, offered 17,000 and 19,000 appends a second while it could take about 14,000 | `7afdcd06` | **Two faults.** Small appends got 408 after 30 s in the node's own queue. And once the queue passed about 20 s, the node stored under 1,000 a second, and answered up to 10,000 with 409. |

The 408 has since been fixed. The fall in throughput [has been too](one-queue.md).

### The second pass, at `bd2d0362`

No stage found a lost, repeated, reordered or wrong record. Five had no verdict at first, and held all of their 155 checks when they ran again with cores to spare. **Zoned peaks has no verdict:** we stopped it after seven minutes, before it had judged anything.
To save time the twelve ran six at once, which was too many. The load average was 22 to 144.

| Stage | Checks that held | The others |
|---|---|---|
| Peaks, alone, at 49 to 88% of the CPU before a fault, and 72% in the median | 62 of 64, on 301,147 acknowledgements | See below. |
| Floods, rebuilds | 24 of 24, 31 of 31 | |
| Outages | 30 of 34 | Appends and tails waited for up to 20 s in the stall that is described below. In every other fault, appends waited 3.4 s at most. |
| Copies | 21 of 23 | Two nodes were sealed in that stall, and 461 requests failed. |
| Churn | 52 of 54 | Seven reads and forks got records after their retention, around a failover that the stall had delayed. Five long-polls outlasted their tokens, without getting a record: three in the stall, and two by 4 s after a later kill of all nodes, which was not traced. |
| Drills | 58 of 59 | Slow headers were dropped after 136 s, where 135 are allowed. That wait spanned the stall, and the drill held when it ran again alone. |
| Crowds | 23 of 24 | One check missed its forgery, since the starved clients had sent too little. |
| Feeds, zones, blackouts | No verdict | They gave up when a group's commit had no answer for two minutes. |
| Mishaps, strains | No verdict | They were stopped for lack of time. |
| Zoned peaks | Not run | |

In the first group of six, the proxies of all five clusters stalled together for most of 20 s. In the second, an overload for bug 260 shared the cores, and the machine's host took much of them.
Its proxies stalled for 70 to 97% of two minutes, and for up to 40 s at a time. That explains the three stages that gave up, but no quiet run has confirmed it.

- **After double failures in the peaks,** streams of the background load waited for 14, 20 and 26 s. Others were taking 31 to 56% of the nodes' cores, so the survivors were overloaded, as in
  [bugs 61](../bugs/bug-61-busy-failover.md) and [62](../bugs/bug-62-retry-storms.md). The recorded clients waited 3.6 s at most.
- **Three appends that were in flight in a failover got `unknown`,** where P26 has them succeed. Each came from the holder of a claim that had just been fenced. None was stored, and each retry got 403.
  The answer is true, but the check still counts it as a miss.
- **The Python client logs an `AttributeError`** if a connection ends before `Http1Connection.open` has returned. The strains showed that. It is not fixed at this commit.
- The overload for bug 260 met no 408, but it was too starved to prove the fix. The other scripts of the first pass were not repeated.

## Runs

| Run | Commit | Load average, on 32 shared cores | Broken |
|---|---|---|---|
| 1 | `fbf5076` | 180-351 | Findings 1, 2 and 3 |
| 2 | `3c62c6e` | 37-61 | Findings 1, 3 and 4 |
| 3 | `3c62c6e` | 55-88 | Findings 1, 3 and 4 |
| 4 | `5ff7eb2` | 1-3 | Finding 3, for HEAD |
| 5 | `ce410e1` | 13-24 | **Nothing** |
| 6 | `5fcf550` | 2-4 | 3 of 97 scripted claims, by the check's own mistake |
| 7 | `410b359`, built just before it was committed | 6-10 | **Nothing**, with 120 scripted claims |
| 8 | `7027d35` | | **Nothing** |
| 9 | `612ddbf`, each stage alone, and a minute of churn | 17-38 | Findings 7 and 8 |
| 10 | `5e771e3` | 54-67 | Findings 7 and 8, and batches out of order in 2 families |
| 11 | `4cff1a4`, without the outages | | Findings 5 to 8 |
| 12 | `fed3dab` | 38-52 | Findings 5, 7, 8 and 9 |
| 13 | `2143679` | 19-28 | Findings 5 to 9 |
| 14 | `bd18d8e` | 17-26 | Findings 5 to 9 |
| 15 | `e71b30e` | 21-25 | Findings 5 to 9 |
| 16 | `e19f069`, without the outages, whose port was taken | | Findings 5 to 8 |
| 17 | `e19f069` | 10-15 | Findings 5 to 9; the other 101 checks hold |
| 18 | `4d7f861` | 10-16 | **Nothing**, in 106 checks, with no exception to a batch's order |
| 19 | `4d7f861`, only the churn | | **Nothing**, in 52 checks |
| 20 | `4d7f861`, only the churn | | No promise, but **the check itself failed**: it missed a forgery |
| 21 | `722a608` | 4-14 | **Nothing**, in 107 checks |
| 22 | `27b18e3`, built without LTO, on 16 of the cores | 9-13 | **Nothing**, in 107 checks |
| 23 | `8a08d8e`, built without LTO | 3-6 | **Nothing**, in 109 checks |
| 24 | `4027dfc`, built without LTO | 2-7 | **Nothing**, in 109 checks |
| 25 | `a8b2006`, built without LTO, as were all that follow | 80-130 | Finding 12, and the check's mistakes. The churn's proxy starved, so it was not judged. |
| 26 | `a8b2006` to `5d30336`, a stage or two at a time | 50-130 | Findings 10 to 12, and some times in the churn that then held on quiet cores |
| 27 | `83c3067` | 55-115 | Findings 10 and 12, and many times: the proxies fell behind for minutes. Two families were left undecided. |
| 28 | `098fabd` | 40-90 | 5 of 228 tails outlasted their tokens; one tail, by the check's own mistake; two drills, since the disk filled |
| 29 | `0e0d080`; the outages twice, the first being stopped | 12-63 | 4 of 232 tails outlasted their tokens. In the outages, P3's 2 s and a seal after all were killed: see below. The other 160 checks hold. |
| 30 | `b836a8c` | about 10 | Findings 13 to 15. The other 160 checks hold. |
| 31 | `0bb9919`, a development build, as are the next three; only the outages | 44-82 | **Nothing**, in 32 checks. A first try ended when the disk filled. |
| 32 | With the fixes for findings 13 to 15; only the outages | 71-94 | **Nothing**, in 32 checks |
| 33 | `88f44c3`; the outages, crowds and drills | 63-123 | Findings 16 and 17. The other 87 checks hold. |
| 34 | With the fixes for those; the outages and drills | 25-101 | **Nothing**, in 67 checks |
| 35 | `31b4f10` shortly before it landed; a development build, as are all that follow | 14-51 | Finding 21, and four drills that expected prompt refusals. The other 158 checks hold. |
| 36 | The same, or `bddea2d`; the new stages and drills, as they were written | 17-49 | Findings 18 to 22, and a control that gave up on a 429 after 4 s, which is finding 20 |
| 37 | `bddea2d` | 26-75 | Findings 19 to 22, in five checks. The other 222 hold. The floods missed finding 18, so it gained a drill. |
| 38 | `332e7cf` | 7-48 | Findings 18 to 22, in seven checks. The other 221 hold. |
| 39 | `f275ca3` | 7-25 | Finding 18, in three checks, and finding 23. The other 224 hold. Finding 23's drill failed again by itself. |
| 40 | `1eb4270`, a release build without LTO | 3-12 | **Nothing**, in 228 checks. The machine was quieter than in the runs before. |
| 41 | `d89f76e`, a release build without LTO, as are the next two; the first seven stages | 4-16 | No promise, but **a drill's control failed**: see below. The other 227 checks hold. |
| 42 | `d89f76e`; only the new rebuilds, during run 41 | 4-13 | **The check itself failed**: it left 4 of 360 families undecided. Judged again with a better search, all 31 checks hold. |
| 43 | `d89f76e`; the rebuilds, four new drills, and the drill that failed in run 41 | 2-5 | **Nothing**, in 36 checks |
| 44 | `ca07aed5`, a release build without LTO, as are all that follow; the three new stages and the drills | 35-55 | Finding 24, three mistakes of the new checks, and two drills that the documents had outdated |
| 45 | `ca07aed5`; the new stages, the churn and those two drills | 60-72 | No promise, but **the check itself failed**: it missed a forgery |
| 46 | `ab7ad7b2`; the drills, crowds, floods and copies | 35-45 | Finding 24, in its new drill |
| 47 | `f364b2da`, on 11 of the cores; the eight older stages at once, and then the three new ones | 12-57 | Finding 24, and **a drill's control failed**. The other 364 checks hold. |
| 48 | `cb0d015c`, in the same way | 2-36 | Finding 24, and **a 429 that came after 9.1 s**, where the drill allows 9. The other 364 checks hold. |
| 49 | `c71a5985`, with the fix for finding 24; only the three drills of rebuilds | | **Nothing**, in 3 checks |

Runs 1 to 8 had only the outages. Run 2 added the reads of still streams, run 3 the steward's death, and run 9
the orders. No bound or workload of that stage was ever loosened.

Run 18 took a batch's exception out of the model, read each batch's stream again in calm, and sent slow headers to
the admin port and in an HTTP/2 preface. On the records of runs 15 and 17, the new rules fail every stream that the
old ones did, and 20 and 23 more. Two demands were added after run 18: that each tail of a busy stream gets something,
and that less than a tenth of the items that a fault holds up are given up. No document sets that tenth, and it was
chosen after 2-3% had been seen.

Run 22 followed a fix for a fault that the project's own fault tests found: a node that was cut from a store that
fails a fifth of its PUTs could keep its shards for over 10 s. This check has no such compound fault, so the run does
not test that fix, only that the rest still holds.

Run 23 followed changes to how a restored database is noticed, to the adoption of shards, to the commit that ends a
recovery, and to the allocator. No promise had changed, but two about old backups had been neither checked nor listed
as unchecked, and each gained a drill: that a deleted object is enough to get a backup refused, and that a running node
exits. The two were tried once by themselves before the run, and held then too. They use one node on SQLite, whose log
only gets shorter. So the run does not test a restore in the middle of an adoption or a recovery, or a restored log
that has grown again with other commands.

Run 24 followed changes to what an owner does before a planned move, and to the allocator's settings. The check and the
documents were as in run 23. No append waited over 0.52 s in the outages' SIGTERM, drain and moves, against 0.51 s in
run 23. But the load is light, and nothing builds up a backlog on purpose before a move, or measures memory. So the run
shows that the promises still hold, not that either change does what it is for. Reading the documents again added the
last four entries under "Not checked".

**Runs 41 to 43.** In run 41, 1,300 SSE readers no longer filled a node's share for connections, so none was refused, and the control
that shows a full share failed. The documents now count 16 KiB for such a reader, where they counted 36. The drill now opens 3,000.

In run 42 the two paused nodes died of a SIGHUP, just as the shell that had started the check in the background exited, which is the likely cause.
So they never woke, and the stage now demands that they do. Their clients left up to 24 unknown changes in one family, and the search for an order
ran out of its budget among the subsets of those. It now tries the orders with the fewest unknown changes first, under the same model and
budget. That finds an order for every family of run 42, and the 54 checks of run 41's churn still hold and catch their forgeries.
Run 42's two kills of a rebuild both came while it was claiming the bucket, so run 43 kills it by what it prints.

**Runs 44 to 49.** In run 44 the new checks took a repeated close or create for a change that a feed must report, took `{}` for other headers than
null, and expected a prompt answer to a batch that also named a dead owner's stream while the database was down. Two drills were changed with the
documents. Without the database, a node may now take 62% of `--memory` in appends, not 12%. And the salvage's set-up writes 24 more checkpoints, since it
had no stream object to damage once compactions waited for 20 runs. Run 45's forgery withheld a deletion that a later change of the name told anyway. It now
withholds the last, and the record was judged again.

In run 47, a client that should cancel over 100 of its 200 appends cancelled fewer, so that control failed. The node refused it with 429 all the same, as
promised. The drill was not changed. Run 48 was made because subscriptions and changes to the WAL's writer had landed meanwhile.
That control held in it, but a client that waited without the database got its 429 after 9.1 s. The documents say 8 s, and the drill allows one more. That claim had
held in runs 45 to 47, and the cause was not sought. No whole run has been made since the fix for finding 24.
None of these runs had all eleven stages at once.

**The check's own mistakes.** In runs 1 and 2 it created its TTL streams just as the first node was killed, so
some never existed. Run 2 recorded that; for run 1's single 404 it is inferred. An earlier start formed no cluster,
and the proxies' way of telling nodes apart was replaced. In run 6 it still expected a 501 for a fork, and that fork
kept a name that two other claims reused; for run 7 the claim was replaced by 24 about forks. In runs 9 to 14 it
sent a malformed `after`, left out a flag, flipped a bit in a table that a merge had replaced, took a long-poll's
204 at a SIGTERM for an error, forged a read by reversing one record, and misread a metric's labels.

Run 20 exited with 1 because a forgery reversed the first ten batches, which had all gone to nodes that had not yet
started, and so broke nothing. Reversing every batch would have mended that, but a check would then pass by noticing
one stream in 6,660 rather than one in 40. It now reverses the first 160 items that were done. The run was not
repeated: its record was judged again, and all 52 checks hold with either forgery.

Runs 25 and 26 changed five older checks. The limit of 512 seats has left the documents, so the number of connections is
now worked out from the table of shares. The client kept only the last of two `Vary` lines. The search of the bucket for
deleted records also read the new ballast file, which held up every drill for two minutes. A replay now asks again
after `overloaded`. And `freshet append --close` may end with 7 when every line is stored and only the close is in
doubt, which `docs/batch.md` has always allowed, and no earlier run had met.

Moves are now gradual, so shards were still moving when the next fault began. After run 27, the faults in which a moving shard
may wait begin only once the cluster is at rest. After run 28, a tail is excused if its shard was just handed to a failing node.
A review found two of these changes less strict than the documents, and they were undone after run 30: the store's outage no
longer waits for rest, which has not run since, and no such tail is excused, since the record does not show who got the shard.

**The proxies were the weak point of runs 25 to 29.** Nodes that time out dial again, and the search for who dialled is
dear, so a proxy that fell behind stayed behind. Each kind of link now has its own, and one that has hung up is not sought.
For runs 28 and 29 the search ran in other threads, which made it slower. In run 29 the peers' proxy then had 2,820 dead
connections after all nodes were killed, and the stage was stopped. In the second try, just after that same fault, tails were
up to 6 s late and a node was sealed as `Isolated`. With the search back in its own thread, that fault and its two neighbours
held twice over. So the proxy is the likely cause, but **no whole run has been made with it as it now is**.
The proxies now record their own stalls, and the table of faults shows the longest as `proxy lag`. At `d01da9af` the outages held on
seven cores, with at most 0.12 s. On two cores, beside six busy loops, the peers' proxy stalled for up to 1.9 s, and for 0.9 s or more in
the 3 s before each of three needless `Isolated` seals that were looked at. So a fault whose `proxy lag` nears a second says nothing of the server's times.

**Tails that outlast their tokens** ended 1.4 to 3.4 s late, against the check's 1 s, and none got a later record. We blamed
the busy machine, since at `b56282b` none was late on quiet cores. Run 35 showed a fault in the server instead: finding 21.

**Checks that were replaced after run 35,** because the documents now make clients wait where they used to refuse them:

| It was | It is |
|---|---|
| Without the database, appends get 429 by 12% of `--memory`, and are taken within 20 s of its return | The same bound, for a client with `Prefer: wait=9`, and the reason is `log`. One without it gets 429 after 7 to 9 s. One that is waiting when the database returns gets 204. |
| Some of a flood of 400 appends get 429; a client might get no answer | Every one is answered, with 204 or 429. The floods and the drill of processors show that 429s still come. |
| Beside too many slow bodies, a large one gets 429 | It gets 204. The stalled ones get 408 or 429, the first after 1 to 3 s, and none goes unanswered. The body that must get 408 after 30 s is sent while nobody needs its memory. |
| Connections beyond a tenant's share are closed, to within 6 | Each makes a request. No more stay open than before, and at least nine tenths of that, since idle ones may now be taken back. The share is read from `docs/operating.md`. |
| The crowds' 48 streams expire once their readers have left | Half do so as before, and half in the same time while every shard moves every 3 s. |

Every stage also gained two rules. A 429 names its reason. And a client that waits gets none within 7 s, unless one of the
listed cases applies. The documents also allow it for a request that "is about to wait" 8 s, which a client cannot see, so
for that the check allows only the one second.

**Where the model was widened**, in runs 9 to 14. The documents were silent on the first three, which harm nothing;
[the promises](../../docs/promises.md) now state them. A producer's first try may be answered as a duplicate. The answer to
a trim, or to a create that finds its stream, may describe a later moment within the request.
The "12% of `--memory`" after which appends get 429 is taken as an
upper bound: it was 6.0% of 128 MiB and 10.9% of 1 GiB. The fourth was an exception to a batch's order that
`docs/batch.md` gained. It has since left both the document and the model.

## Later runs, by commit

The IDs are those of [the list of promises](../../testing/promises.md).

| A result marked | Is of | Comes from |
|---|---|---|
| Nothing | `de16ffd9` to `9d57bfed` | Two or three stages at a time, at a load average of 30 to 130 on 32 cores. The copies and the churn are of `9d57bfed`, the mishaps, strains and zones of `c881db32`, and the others of `de16ffd9`. |
| *storm* | The same | Six records of batch calls, mostly without producers, on three nodes of 4 to 16 threads, through kills, pauses, cut, reset and slow links, a stalled store and moves. Each stream's order was judged within and across batches. Tails of up to 6,000 streams, stalled tails and a feed had to get every record once. Only JSON over HTTP/1.1. |
| *cold* | `de16ffd9`, `c881db32` | Four runs of a model of up to 1,000 streams with up to 30 producers each, claims and settings, through evictions, merges and kills. Three began on `67822936`, and two had damaged runs, with three salvages in all. |
| *flood* | `de16ffd9` | One tenant flooded two nodes of 256 MiB with seven kinds of batch call of 10,000 items, beside another's appends and tail. The other was never refused, and waited 0.5 s at most. |
| *busy* | `7009387d` | A record of clients on three nodes of one thread, with 1.5 million streams, through 16 faults. Before a fault the nodes were at 66 to 100% of their CPU, with 16,000 to 33,000 appends a second. No record was lost, and no answer was wrong. Its two main background loads did not end in time to report, so their streams were not judged. |
| *operator* | About `a1d5bace` | Up to three nodes at a few hundred appends a second, at a load average of 50 to 75. Four runs mixed this release with the mock of the next, through ten kills, pauses or restarts each, and finalised as an old node died, paused, left or joined. Others followed a document's steps, or injected a delay. None had log buckets. |
| *load* | `5316ee4e` to `07226fb3` | At a load average of 25 to 130. Records like *busy*, of 7,000 to 15,000 appends a second, on cores of which other programs took about half. Records like *storm*, in which a writer with 85,000 to 100,000 appends a second was killed twice and paused once. A throttled node's clients through 37 dismissals. |
| *stored* | About `3d0bea90`, and `5316ee4e` | Twelve runs of a model of 500 short streams on two owners, with forks, trims, TTLs and erasures, at a load average of about 50. Of 386 kills, pauses, cuts, delays, stops, splits and moves, 331 began at a request for packs or a marker. There were 53 purges, each followed by a search of the bucket's bytes, 22 restores and 15 rebuilds. Three runs began on `67822936`. Also single cases of damage, and 11,000 listings of 300,000 streams. No record was lost, and no answer was wrong. |
| *once* | `7009387d` | A script on real nodes, without load. |

The marked ones are not in this repository, so only a stage or a test guards a promise from one change to the next. Nor are the scripts that first showed the bugs.
At `cc71b85c` the 97 of bugs 1 to 52, 58 and 73 to 77 were run, and none shows its bug any more, though some of those bugs are partly open. Bug 27 has none.
That of bug 43 gave no verdict, since it drops the answer to a look-up that clients now send first. A copy that lets that answer pass showed no harm.
The nine of bugs 55 to 57, 59 and 60, the three of bug 53 and one of bug 54 showed no harm either, in one run each. The other scripts have no result at this commit.

No check found a lost record or a wrong answer. At `de16ffd9` a control of the zones failed, at a load average of up to 129: three backups were completed during the faults, where it needs four. Two others had been killed after 40 s,
and why they took so long was not traced. At `c881db32` just four were completed. One drill and the copies sent requests that now get 400, and were mended to ask the same without the offending header or body.

**At `cc71b85c`,** all twelve stages ran at once, and then the outages and the churn again. Three checks each missed a time. At `e98aca7c`, all 403 held in one run.

| Run | Promise | What was seen | The cause, as far as it was traced |
|---|---|---|---|
| First | P25 | After one kill, 19 appends waited over the 3 s that are allowed, and up to 3.4 s. The second run saw 2.1 s. | The recovery took 2.4 s. The load average was 95 on 32 cores, and the check's proxies stalled for up to 0.45 s. |
| First | S6 | One of 238 tails ended 1.8 s after its token, where 1 s is allowed. It got no record after the expiry. In the second run none of 287 was late. | Another request to that node was held up until the same moment. Why was not traced. |
| Second | B6 | One delivery of about 500,000, to a long-poll, came 3.25 s after its acknowledgement. | Between two polls, the stream was being handed to a node that had just been paused. The poll waited for that node's failover. The check excuses only records that the failing node itself had stored. |

**At `af824904`,** on a busy machine, the stages held 399 of 403. P25, P28 and S6 missed their times by up to 0.2 s, a control of the zones completed too few backups, and one erasure was not confirmed in 90 s of faults, which was not traced.
A record like that of *busy*, with 900,000 streams, kept all 51 promises that it had cases of at 34 to 52% of the CPU. At 79 to 99% it broke B6, B22, P25, P28 and H19 on time, and B8 with 19 s after a log bucket had failed: bugs 61 and 70. None of these showed a lost record.

**At `a6967f93`,** all twelve stages ran on a still busier machine, and some up to four times. So did a record like that of *busy*, with 100,000 streams a node, at only 35 to 57% of the CPU. Neither showed a lost record.
The floods showed [bug 189](../bugs/bug-189-recovery-on-a-narrow-store.md), which left their last reads unanswered. B8, B22, P25, P28, S6 and L2 missed their times in some runs, and H25, H26 and O8 each failed a check in one.
In three of four runs of the zones, 1 to 4 erasures were not confirmed within 90 s. That was not traced, and did not recur at `cc71b85c`.

**With three log buckets, a failover on busy nodes missed the 10 s** in each of three runs of *busy*, which has not been repeated with them since. One bucket was silent or emptied, and a node was killed at 76 to 90% of the CPU.
Streams were away for 9.3 to 12.2 s, and for 24.3 s once when other programs shared the cores. Two runs of `d01da9af` on the same cores saw 5.6 to 9.1 s. The cause was not traced.
It may be [bug 70](../bugs/bug-70-mass-suite.md), made worse by [the receipts](../bugs/bug-25-lost-end-of-a-wal.md#wal-receipts).

**The upgrade and the recoveries** were run again at `bd2d0362`, on small clusters. The changelog's upgrade from `67822936` and its rollback kept every record, with and without three log buckets.
Every command block of [the guide to recovering](../../docs/recovering.md) worked, and so did `cluster retry`, `cluster resume` and `rebuild --accept-loss`. No quarantine was tried.

**The changes to existing tests from `32ccb2a6` to `bd2d0362`** were reviewed independently, by reading. Two were less strict than before.
The simulation had begun to excuse a late retention after any recovery of a node with shards. It now does so only if that node has left or passed on a WAL.
And `zoned_peaks` cuts a node from its peers instead of from the store, so no stage cuts a busy node with log buckets from the store.

### Results before the last check

These are the results that said more than "held" or a bug's number. Those of the W's are of `8f2349f4`, from scripts on real processes that are not in this repository.
Most of those ran on three nodes at 1,100 to 3,000 appends a second, with rings short enough for many laps. None had a store that forgot two writes, or a replica.

| ID | Result |
|---|---|
| B6 | **broken**: bug 61. *Busy* saw 6.2 s when one node failed, and 6.0 s after a restart of all. The outages saw 1.2 s, and 3.25 s in an earlier run: see above. |
| B8 | **broken**: bugs 56, 61, 62, 67, 70, 81, 129 and 136. *Busy* saw at most 7.1 s with the WAL in the main store, and over 10 s with log buckets: see above. *Load* saw 16.9 s when two nodes of three died, and 11.7 s in three pauses in a row. |
| B11 | **broken**: bugs 67, 70, 81 and 129. The outages saw 4.3 s at most, and 4.9 s after a restart of all. For *busy*, see B8. |
| B17 | not checked: *busy* had 1.5 million streams and 33,000 appends/s at most, but for an overload |
| B20 | held, and by *busy* with 500,000 streams a node |
| B21 | held (*busy*): all nodes were ready 1.5 s after a restart |
| B22 | **broken**: bugs 61, 70 and 71. *Busy* saw 5.3 s after a SIGTERM, and 5.0 s after a restart of all. |
| P25 | **broken**: bugs 61, 67, 70, 81 and 129. *Busy* saw 5.0 s at 98% of the CPU, where 3 s are allowed. The outages saw 1.1 s, and 3.4 s in an earlier run: see above. |
| P27 | held by the outages, but **broken** by N27: after two nodes of three had failed, *load* saw tails end on the survivor. They missed no record. |
| P28 | **broken**: bugs 61, 67, 70, 81 and 129. *Busy* saw 5.5 s at 78% of the CPU, where 5 s are allowed. The outages saw 2.3 s. |
| P49 | held (*cold*): no answer was wrong, and refusals were not judged |
| H19 | **broken**: bug 61. *Busy* saw two long-polls that were late, of 17.0 and 18.6 s. |
| H24 | held, but the limit on a body's records is now 1,048,576: see [bug 48](../bugs/bug-48-burst-of-small-values.md) |
| H31 | held (*cold*), without races, later streams, forks or copies |
| A12 | held (*storm*), for closing, deletion and a fixed expiry |
| S6 | held, but an earlier run **missed** it, by a tail that ended late: see above |
| O1 | held, and by *flood*, at up to 245 of 256 MiB. Under 158 listings at once, *stored* saw 72 of 128 MiB. |
| O12 | held (*operator*), but the old `backup` and `rebuild` still work until a finalised cluster has stored something |
| O17 | held (*operator*), and for the other phases too, except that a listing's `hold` showed as `queue`, which is fixed |
| O18 | held (*operator*), also through two minutes of a silent, a slow and a refusing collector |
| O19 | held (*operator*): 1.3 s at most, of 18,110 appends |
| O21 | held (*operator*) with the new `restore`. The old one brought an erased stream back, and is now refused. |
| O22 | held (*operator*), with TLS and tokens, but not in Kubernetes |
| O25 | held (*load*) for the first sentence; the second was not checked |
| G2 | held (*stored*), without writes during a backup |
| G3 | held (*stored*), also with a move between a compaction and its sweep |
| G4 | held (*stored*), also after a rebuild that undid a split |
| W1 | held, for an object or a fence that was lost, rolled back or flipped before a kill or in a pause, in one bucket and in three |
| W2 | held for appends of 100 bytes to 1.5 MB, and for small ones after a slow spell. Batches over 2 KiB had one copy for some seconds then, and [the fix](../bugs/bug-277-one-copy-after-a-slow-spell.md) has not been checked on real processes |
| W3 | held, for 3 MB, without load |
| W4 | held, within 0.6 s |
| W5 | held, in a directory too, and with late duplicates and torn uploads |
| W6 | held, with up to five rings |
| W7 | held, with delayed and repeated PUTs and a paused writer |
| W8 | held, but `verify` could [panic as it exited](sealing-a-ring.md#an-independent-check), which is fixed |
| W9 | held, without load, through a kill, a pause, late duplicates and a log bucket's outage |
| W10 | held, without load, with slow PUTs and after an outage of the database |
| W11 | held (*storm*), for a second kill within 2 s |
| B12, F8, U2, U3, U5, T2, T4, K7, E3, E4, E5 | held (*once*) |
| P7 | held (*cold*) |
| A1, A2, A4, A6, A10 | held (*storm*) |
| S13 | held (*flood*) |
| O15, O16, O20, O23 | held (*operator*) |
| G1, G6, G9 | held (*stored*) |

### Where the documents narrowed a promise

Each is a place where the documents of `070fa5e` admitted that a promise can fail.

| ID | Narrows | The exception | Source |
|---|---|---|---|
| N1 | B9 | Holds only for appends with producer headers, and with the same epoch too. A stock client's own retry of a plain append can be stored twice. | promises.md, What is promised |
| N2 | B6, B8, B11 | The 2 s and the 10 s hold only while the store and the database answer, the store has bandwidth to spare, and the client's node can reach store, database and peers. | promises.md, What is promised |
| N3 | B6 | An owner that is shedding load, or being sealed, does not count as healthy. A reader that starts far behind may take longer. | promises.md, What is promised |
| N4 | B8 | With over 500 nodes, three kinds of failure can take up to 12 s. | promises.md, What is promised |
| N5 | B8, P11 | A request that spent over 8 s on its upload or in an overloaded node's queues gets 1.5 s more. The wait for a processor has no limit. | promises.md, What is promised; protocol.md, Overload |
| N6 | B6 | A peer connection that dies silently delays its tails by 3 s, or by 8 s with over 32 nodes. | promises.md, What is promised |
| N7 | B6, B8 | No response time is promised while the load, retries included, exceeds a node's capacity, and a client that gives up may never be served. | promises.md, Each failure |
| N8 | B8, B11, B22 | Near capacity, one failure can start an overload that retries keep alive for minutes. At twice the capacity a stream can wait for a minute. | README.md, What it is bad at |
| N9 | B8, B11 | A restart of all 80 nodes took 29 s, and the loss of a zone on busy machines 32 s. | README.md, What it is bad at; promises.md, Each failure |
| N10 | B8, B11 | The project's own tests allow 26 s of unavailability at 85% of the CPU with impatient clients, and 15 s after a restart of all nodes. | peak-load.md, What is judged |
| N11 | B8, B11 | No failover happens while the database is down, and one after such an outage takes longer. | promises.md, Each failure |
| N12 | B1, B2, B19 | The loss of a dead node's last WAL objects can go unnoticed. So can the loss of 32 in a row, for a while, and their numbers are then used again. | promises.md, What is assumed |
| N13 | B1 | If the bucket is emptied or swapped under a running node, about a second of acknowledged appends go to the wrong bucket. | promises.md, What is assumed |
| N14 | B7 | A failover before a node's next test of conditional PUTs is unprotected against a store that has begun to overwrite. | promises.md, What is assumed |
| N15 | B5 | Reads can be stale if a backup of the database is restored under running nodes, or after a copy's node has taken the bucket over. | promises.md, What is assumed, Copies; recovering.md, Rebuilding the database |
| N16 | B1, P24 | A copy of the bucket with the original's name is taken for the original, and records written since the last heartbeat can be missed. | promises.md, Copies |
| N17 | B1, L1 | With one log bucket, its loss loses the last seconds. With three, one that loses only some objects is believed, and one that came back empty stays unused until a rolling restart. | log-buckets.md; promises.md, What is assumed |
| N18 | B2, B3, B9 | `cluster resume` uses lost records' numbers again. `accept-loss` skips 2^40 numbers and can forget producers, trims and closes. | recovering.md, Damaged logs, Damaged runs |
| N19 | B9 | A stream that is deleted and created again, or brought back by `restore --prefix`, has forgotten its producers. | protocol.md, Writing with a stock client; backups.md |
| N20 | B2 | A cluster restored from a backup gives offsets out again. | backups.md, A new cluster |
| N21 | B5 | With the store down, a read that needs the store, or meets a slow moment of the database, gets 503. | promises.md, Each failure |
| N22 | B8, B11 | A hung adoption moves only when its node is restarted. Quarantined work keeps its shards away until a retry succeeds. | promises.md, Each failure |
| N23 | O1 | `--help` says that very many connections can exceed `--memory`, and one largest request may go beyond each share. | `freshet serve --help`; operating.md, Sizing |
| N24 | B16 | An idle stream takes 8 bytes of memory, and an idle cluster sends six GETs a second. | README.md, What it does |
| N25 | P47, E2 | Deleted bytes can stay in a crashed compaction's copy, a damaged WAL, a fork, a late upload or a backup. Names stay longer than records. | promises.md, Deleted data; erasure.md |
| N26 | S13 | Tenants that share a connection, or one of the 4,094 slots, share their fate. Without tokens all clients are one tenant. | security.md, Tenants, Hostile clients |
| N27 | P27, H19 | A node that is much busier than its peers ends some live reads early, and their clients must resume them. So may the survivor of a failover, once idle nodes have joined. | operating.md, Slow nodes |

## Findings

1. **"Nobody is sealed for the silence" of the database is false.** In all three runs, three of the four
   nodes were sealed with `cause=Silent` within 0.11 s of the database's return, and appends waited up to
   2.3 s. On an idle cluster it happened in one of two tries when the database's links hung, and in
   neither of two when it refused connections.
2. **P3's 2 s was missed** by 3 of 324,044 deliveries in run 1 (2.04 s, 2.17 s and 2.17 s, all long-polls),
   for records that were acknowledged just as finding 1 sealed their healthy owners. The load average was
   336 and the client's lag 0.01 s. The same moment took 1.96 s in run 2 and 1.79 s in run 3.
3. **With the store down, busy streams cannot be read**, though "streams in memory can still be read":
   1,767 of 1,897 reads in run 3 got a 503 or waited for the store. With default flags and one append
   pending, HEAD on that stream gets 503 after 9.65 s, while GET answers at once.
4. **Nor can a stream that is only read**, once `--idle-after` (5 s here) has passed since its last write,
   although it is read every second and `warm_streams` counts it: 35 of 56 reads in run 3. HEAD answers,
   and a GET of its record gets 503. With the default of an hour, the same GET succeeds.

Findings 1 and 2 were fixed in `97407c3`: a beat that landed at the end of a hang let its sender count
the hang against the others. Finding 3 was fixed for HEAD in `ce410e1`. Finding 4 did not show in runs 4
and 5, though nothing was changed for it, and the documents now promise only reads that need nothing
from the store. The check itself was unchanged from run 3 to run 6.

These were open until run 17, and are told as they stood then:

5. **An item of a batch can destroy what a later item has stored, and been acknowledged for.** A `delete` of an
   absent stream and then an `append` with `create` were answered `deleted` and `appended`, and the next read found no
   stream. A `trim` does the same to the records of a later `create`. The owner had refused the first item and
   stored the second, its answers were lost, and the first was sent again. `docs/batch.md` has since allowed a
   refused item to be done late. But "delete if it is there, then write anew" is an ordinary batch, and without the
   fault its records would be there, so the check holds this against P1: 8 of 5,905 stored items in run 15.
6. **Items are answered out of order beyond that exception**: 3 of 6,100 streams and one family in run 15. A `create` that had
   found its stream is sent again, and gets `exists` because a later item has closed it. An append without a producer
   gets `not_found` because of a later `delete`.
7. **A node on SQLite that is killed, and starts again with its clock set back, serves nothing.** With the clock a
   day behind, the dead epoch is not sealed, and every request gets 503 after 10 s. Nodes may "have any clock". After a
   SIGTERM the same start works. A PostgreSQL whose clock goes back was not tried.
8. **Slow headers are dropped after 180 s**, not "within 135 s", if they begin a connection. The same goes for the
   admin port, and for half an HTTP/2 preface. After a first request it is 135 s.
9. **`a request to the store keeps failing` is no longer logged** since run 12. The lines
   now begin `a write to` and `a read from`.

All five were closed by changing the server, and none has shown since run 18.

- **5 and 6** in `4d7f861`. An item is never sent again behind a later one. If that is the only way, it gets
  `unavailable` or `unknown`.
- **7** in `d7cdc81`. A heartbeat from the future is taken for an old one.
- **8** in `82490bf`, for all three openings.
- **9** in `e0a0194`. The log has the documented words again.

Keeping the order could have cost many more failed items. These are the items of four-change batches that waited over
0.6 s for an answer, and the harm among all such batches, with every record judged by the present rules:

| Run | Items held up | `unknown` | `unavailable` | Streams out of order | Stored items lost |
|---|---|---|---|---|---|
| 15 | 4,928 | 112 | 18 | 23 | 8 |
| 17 | 4,960 | 95 | 33 | 25 | 10 |
| 18 | 5,743 | 73 | 46 | 0 | 0 |
| 19 | 4,576 | 57 | 32 | 0 | 0 |
| 20 | 4,576 | 96 | 49 | 0 | 0 |
| 21 | 4,352 | 61 | 47 | 0 | 0 |
| 23 | 4,816 | 111 | 43 | 0 | 0 |
| 24 | 5,088 | 94 | 27 | 0 | 0 |

So 2.6% were given up before the fix, and 1.9-3.2% after it. The later runs did meet the danger: simulating a late second
sending of their `unavailable` items puts 20, 11 and 17 streams of runs 18 to 20 out of order, and breaks P1 in 9, 2 and 5 cases.

These were found from run 25 on:

10. **After `accept-loss`, a fork can answer 500 for ever**, where lost records are said to get 410. It happens when its
    source's rows were lost, in about two of the ten harms. `freshet verify` passes, and the message asks for an operator.
11. **One body of 8 MiB gets other streams' small appends refused.** On an idle node with 1 GiB, and a store that takes
    15 MB/s for each request, 501 of 1,400 one-byte appends got 429 at `b56282b`, and none of 1,461 at `a8b2006`. At
    30 MB/s none did. The large bodies never were.
12. **With the store down, a read that meets a slow moment of the database waits for the store**, and gets 503 after 9.6 s,
    while later reads succeed. A hang of 0.15 s is enough, and so is a busy machine. `5d8d5eb` does the same.

10 was closed in `a9f6fd4`, and 11 in `d80ce24`: none of 1,564 such appends was refused at `0e0d080`. For 12 only the documents
changed, and now allow it. Its two checks are as strict as before, so a database that is slow at that moment still fails them.

Run 30 found three more. None lost a record. Its record was not kept, so each was traced by a test on a paused clock
that gives the same symptom in the same circumstances, and fails without its fix.

13. **With the store down, one still stream could not be read**: 18 of the 58 reads of still streams got 503, from
    50 ms before the outage, 5 s after the database had come back. Blocks are cached by their place in an object, so a
    compaction took the stream's records out of memory however often they were read, and the outage began before the
    next read. A compaction now fetches what has been read repeatedly before it commits, for up to 64 streams of a shard.
    Keeping small outputs whole would have passed this check, and helped no shard of real size. A shard that *moves* just
    before an outage still arrives without its records; the documents allow that, and the check does not.
    `cargo test -p freshet-node --test cluster records_that_keep_being_read`
14. **One of 48 streams with a TTL of 4 s was still there 16 s after its reader had left.** Shards had moved 3 s after the
    readers left, by when the departure should have been logged. But within 10 s of an earlier move it was not, since the
    grace of that move was still running, and the second move began a new one. A move within 2 s of a departure did the same.
    [A grace now begins only once](ttl-and-tails.md#a-grace-must-not-begin-twice).
    `cargo test -p freshet-node --test cluster ttl::`
15. **4 of 543,282 deliveries took 2.1 to 2.3 s**, against P3's 2 s. Each was acknowledged just before its shard moved to an
    owner that acknowledged nothing. We had taken that for the new owner's fault, and wanted to excuse it. But an owner that
    was releasing a shard turned back reads while it still acknowledged the appends in flight. A reader between two
    long-polls could get those records only from the next owner, in *every* move. The old owner now serves reads from memory
    until it sends the release, which is at least one PUT after its last acknowledgement. Streams with an expiry or a
    retention are left out, since reading them may log something.
    `cargo test -p freshet-node --test cluster the_last_records_before_a_move`

| Long-polls' deliveries that took over 0.1 s | Run 31, before | Run 32 | Run 33 |
|---|---|---|---|
| Acknowledged in the last 0.1 s before a move | 97 of 883, at most 0.52 s | 0 of 815 | 0 of 785 |
| All others | 29 of 127,025 | 34 of 131,581 | 42 of 132,282 |

Since run 33 the outages record each epoch's owner, and show it beside a late delivery. That excuses nothing. Run 33 found
two more. Both depend on chance, so their own tests show more than run 34 does.

16. **After `accept-loss`, a fork could still answer 500 for ever,** if its source had been deleted and the source's last write
    was lost. The source then ended before the fork's anchor did, so nothing marked the rest as lost.
17. **`freshet cluster move` returned just before its shard left the node.** The balancer had ordered it away before the pin, which
    the record of owners showed. The command now waits for that move, and for the shard's return.

Runs 35 and 36 found five more. None lost a record.

18. **A very slow store turns one small burst into an outage.** With 1 MB/s in all, an idle node got 50 appends of 20 KB at once. It sent
    69 MB of log objects, 49 of the appends got 503, and every small one in the next 12 s got 503 or 429. A second's worth did the
    same at 2 MB/s, and took 5.1 s at 3 MB/s and 3.1 s at 4. In the floods, the light tenant got nothing but 503 for the first 18 s.
19. **Clients that are still sending are cut off without an answer,** where they are said to wait: 80 of 400 that each sent 64 KiB at once to a
    node with 256 MiB, and 27 of 1,500 with 128 KiB at 1 GiB.
20. **A stalled upload gets its 429 after 6 s,** not "as soon as" its memory is needed. The request that needed it was served after 1.3 s.
21. **An SSE response that is still opening outlasts its token.** If its first read waits for an owner or the store, it is answered
    after the expiry, records included. In run 35, 2 of 283 tails ended 1.9 and 3.7 s late, each just as a fault did. Long-polls
    and `/v1/tail` end in time.
22. **One tenant fills the whole share for connections,** not three quarters: 1,085 at 256 MiB, against 825.

No check fails on this, since no time is promised under overload: in the floods a dead node's recovery took 22 and 25 s, and after
several faults three quarters of the light tenant's appends got 503 for 35 s.

Findings 19 to 21 were closed in the server, and 22 in the documents; their checks hold in run 39. Finding 18 was closed later, by [a budget for carry](store-congestion.md).
In run 39's floods it also got a node sealed as `Stalled` before any fault, and 7 clients with `Prefer: wait=2` waited over 2 s for their 429.
That run found one more. Batch calls had got a queue of their own, which admission did not look at. It does now.

23. **A client that gives up is not refused for want of processors.** Of 1,060 calls at once on one connection, with `Prefer: wait=9` or after
    cancellations, none got 429, and the last waited 3 s, against the documents' half a second. The drill held up to run 38.

Run 44 and its preparation found two more. Neither lost a record. Finding 24 was closed in the server by `8e5a886c`, and its drill holds in run 49. **Finding 25 is open.**

24. **A rebuild makes the change feed forget deletions.** A follower that resumed from a position 49 s old got `deletions_forgotten`, and never heard of a
    stream that had been deleted 3 s before the database was lost. The documents promise 7 days, and that a rebuild leaves deletions as they were. The
    follower is warned, so nothing is missed silently. In a cluster it showed in one of eight rebuilds under feeds. `--drill a_feed_remembers` shows it every
    time, by a purge before the first feed after the rebuild, and a restart in place of the rebuild is its control.
25. **`freshet backup` does not give up on a store that answers 400.** With a bucket name that the store calls invalid, it was still retrying after ten minutes,
    so a scheduled backup would neither succeed nor fail. The documents promise nothing here, and no check covers it.

## Each promise

The counts are the cases of run 24, summed over the stages. *O* is the outages, *C* the churn, and *D* a drill. A script is an exchange without faults.

### [The promises](../../docs/promises.md), and the README

| Promise | How it is checked | Found |
|---|---|---|
| P1 | O, C: each acknowledgement against a replay after all nodes were killed | Holds, 142,673; for batches, see finding 5 |
| P2 | O, C: each read and delivery against that replay, which all nodes give alike; nothing invented; no gap or repeat in a tail; a later append has a later number | Holds, 445,590 |
| P2, the past | C: reads from any offset or time, while merges move the records | Holds, 1,674 |
| P3, reads | O, C: each GET and HEAD reaches all that was acknowledged before it was sent, also on a node that wakes | Holds, 56,633 |
| P3, tails | O: from each acknowledgement to each tail, unless the tail's node or the owner is failing | Finding 2; now holds, 427,954, at most 0.46 s |
| P4, one owner | O, C: no number is given twice; stream epochs never fall along a stream; of four rivals with one `Freshet-If-Next`, at most one wins | Holds, 122,119 and 15,371 |
| P4, 10 s | O: from each append to the next success on that stream and healthy node, which always answers | Holds, 31,547, at most 2.76 s |
| P5 | O, C: pipelined, doubled and repeated appends are stored once and in order; no read falls short of an earlier one | Holds, 33,286 and 56,629 |
| Records stay until deleted, trimmed or expired | C: the families; and a name is deleted and made again while a change to it is unanswered | Finding 6; now holds in 360 families with 56,996 operations, and for 576 names |
| `refused` has no effect; a 503 or 429 says which it is | O, C, D: what was only refused is never seen; no other status appears | Holds, 6,799, and in the families |
| Timestamps never go back | O, C: and are the same for every reader. D: with the clock a day behind | Holds, 195,505 |
| Any clock | D: what has expired or been trimmed stays so; a dead node is replaced | Finding 7; now holds, 7 and 2 |
| A node dies or pauses | O: waits within 3 s or 5 s; producers and tails carry on; plain appends in flight succeed; the log lines | Holds, 5,807, 5,086 and 12 |
| A node is cut off | O: its shards move, and it rejoins; the `cause`; without the database it relays and `/ready` fails | Holds, 541 |
| The database is down | O: appends and reads go on; nobody is sealed. D: 429 by 12% of `--memory` | Finding 1; now holds, 7,302 and 229 |
| The store is down | O: appends get 503 within 11 s; reads from memory go on; the log line | Findings 3, 4 and 9; now holds, 611 and 1,951 |
| The database is empty or old | O, D: a node refuses to start, after a join or only a deletion; one that runs exits; nothing is deleted; the latest state works | Holds, 6, 4 and 3 |
| PgBouncer | C runs behind it | Holds |
| A store that overwrites is refused | D: a proxy hides `If-None-Match` | Holds |
| A log has lost a batch | D: lost, damaged or cut short; 500, `verify`, `resume`, and the reuse of numbers | Holds, 21 |
| Changed bytes are never served | D: twelve harms to runs and stream objects; each stream is whole or a 500 names the object; so does `verify`; restoring it mends all | Holds, 310 |
| Overload | D: 400 large appends at once; each is answered; none that gets 429 is stored; no seal | Finding 19; now holds |
| Deleted data leaves within `--reclaim-within` | D: random records are sought in the bucket after a delete, trim, expiry, retention or last fork, and a kill | Holds, 21 |
| `freshet verify` | O, C: it passes after the faults | Holds |
| The README's five minutes | D: with a `kill -9` under the tail | Holds, 13 |

### [The protocol](../../docs/protocol.md) and [batch calls](../../docs/batch.md)

| Promise | How it is checked | Found |
|---|---|---|
| Duplicates' numbers | O, C: the original's for the latest 32, and none beyond | Holds, 10,461 |
| Close, trim, delete, `Stream-Seq`, producer epochs, `Freshet-Create`, and their statuses | C: the families, over HTTP/1.1, HTTP/2 and batches. O: set before the faults, and asked after | Holds |
| A fork has what its source had, and keeps it; a deleted source answers 410 | C: the families; a record has one number, time and predecessor in every fork and tail; forks outlive their sources' expiry and retention | Holds, 26,260 and 2,917 |
| A source's name comes free in "moments" | C: taken as 10 s, in calm | Holds, 360 |
| Sub-offsets, inherited settings, 64 ancestors, 10,000 forks | D | Holds, 82 and 4 |
| Retention | C: no read misses a record early; none gets it, nor does a fork, a sixteenth late | Holds, 2,725 and 6,045 |
| Expiry | O: reads and tails renew a TTL across failovers, and HEAD does not. C: never early, and for good | Holds, 5,984, 8,418 and 2,949 |
| Listing | C: each page from another node; in order, once each, all that exists throughout, nothing deleted or not durable; no page fails. D: bytes, `+`, `limit` | Holds, 207 listings and 440 pages |
| `EventSource` resumes | C: responses are cut off at any event, and asked again of any node; a new stream refuses an old ID | Holds, 251 |
| Numbered records; compression, `Vary` and weak tags | C: in the reads. D | Holds, 18 and 40 |
| `last`, `since`, caching, SSE's encodings and ends, the 15 s long-poll, a batch tail's lines | Scripts in O, and D | Holds |
| Limits of names, records, numbers, bodies, headers, batches, seats and time; 415 | Scripts in O, and D | Finding 8; now holds |
| A batch's appends keep their order, and each is whole; an item fails alone; a malformed one stops all | O, C | Holds, 20,046 |
| A batch's other changes keep their order | C: four changes to a new stream, against the model; no item destroys what a later one stored; few are given up | Findings 5 and 6; now holds, 6,632 streams and 6,474 items |
| SIGTERM | O: `/ready` turns 503; nobody is sealed; SSE and long-polls end without an error | Holds |

### [Security](../../docs/security.md), [the command line](../../docs/cli.md) and [operating](../../docs/operating.md)

| Promise | How it is checked | Found |
|---|---|---|
| 401 without a valid token | C: 14 kinds of bad token, on 20 kinds of request to both ports; nothing is told | Holds, 3,977 |
| 403 beyond its scope, and service within it | C: six scopes for each right, from `freshet token` and from OpenSSL, against the table; forks' sources; each item of a batch; listings; `/v1/map` | Holds, 5,950 and 1,292 |
| What is forbidden has no effect | C: the streams are whole and open afterwards, and have none of its records | Holds, 7,203 |
| Path tricks; `access_token` only reads; `private` | C, D | Holds, 2,574 and 335 |
| A tail ends with its token | C: no record that was sent later arrives; it ends within 1 s. D: also for a reader that lags | Holds, 174 and 256 |
| A retired key | C: 401 within 2 s, and no record after 6 s, unless the node is paused | Holds, 179 |
| Loopback only; a broken file of keys; secrets; origins; TLS and its renewal | D; and no token is in C's logs | Holds, 39, 9 and 7 |
| `append` and `tail` through failures, and so the Rust client's producer and tail | C: 2,000 lines, once each and in order; a writer that fails says how many are stored | Holds, 168 pipes, of which 86 failed, most of them by design |
| Records, flags and exit codes | D | Holds, 33 |
| `drain`, `weigh`, `move`, `unpin` | O: done on return; pins last, and end with a drain; P3 and P4 with no excuse. C: at random | Holds |
| Metrics' names, JSON logs, the cap on PUTs, none when idle | D | Holds, 29 |

### Promised since `5d8d5eb`

*W* is the crowds and *M* the mishaps, which are both held to P1 to P5 as the other clusters are.

| Promise | How it is checked | Found |
|---|---|---|
| A stream may have any number of producers, and forgets none | W: each answer against what is due; all repeat their last append after every node was killed. D: 4,000 through kills, a trim, a fork, and three lives of a name | Holds |
| Bodies of 8 MiB of any type; beyond `--max-record-size` they are split, and still one append | W, M: every byte, from tails and replays. D: text is cut between characters; 413 for JSON | Holds |
| An offset's first half is the number, and its second is ignored | Every stage; D | Holds |
| A tail is use, through handoffs and failovers; a reader that is cut off counts for 10 s more | W: no 404 within that time of a tail's end; the streams expire once their readers have left | Holds |
| A wrong `--store` is refused, and destroys nothing | M: one node and all, with logs to recover. D: an empty, an absent and another cluster's directory; `verify` fails | Holds |
| A node stops when its bucket is swapped | D: within 3 s; the right bucket has all that came before | Holds |
| Nodes follow a failover of PostgreSQL, even from a silent host, and leave a former primary | M: appends and reads go on, nobody is sealed, and a node that dies just then is replaced within 10 s | Holds |
| No node acts on a commit that the standby lacks | M: no node exits, nothing is lost, and `verify` passes | Holds |
| Without the standby, appends go on, `/ready` stays 200, and sessions do not pile up | M | Holds |
| A backup under running nodes | M: all exit; the latest state is refused, or has every acknowledged record | Holds |
| A node is never sealed for being busy | M: it gives 429 and is not sealed, while a paused one beside it is within 10 s | Holds |
| Seals of live nodes are paced, and nodes that are stopped together hand over in turn | M: P4's 10 s all the same; exits within 38 s | Holds |
| A slow store costs 429s only when the log falls behind, and no seal | D: at 80 and 12 MB/s; nothing that was refused is stored | Finding 11; now holds |
| Quarantine | D: a proxy kills the node whenever it reads one log, or writes a run; at most 7 deaths, 500, `retry`, and every record | Holds |
| An accepted loss | D: ten harms, half of them under a running node, with writers meanwhile. Each record is the one that had its number, none is missing without a 410, a tail skips none, and a kill changes nothing | Finding 10; now holds |
| `--allow-hosts`, `loopback` origins, the sandbox, `Vary: Authorization`, a body that outlasts its token | D | Holds |
| Connections have a share of `--memory` | D: as many at 256 MiB as the table of shares gives | Finding 22; now holds |

### Promised since `4c988f6`

*F* is the floods and *K* the copies, which are held to the same promises of safety.

| Promise | How it is checked | Found |
|---|---|---|
| The restore drill works, and harms nothing | K: it passes as written; the original refuses no request and seals nobody; a copy has all that was acknowledged before it was made | Holds |
| A node with one copy and one original refuses to start; so does `adopt-copy` | K: with two copies, both succeed; what the copy deletes, the original keeps | Holds |
| A stopped log is kept and read again; `retry` and `resume` lose nothing that was restored | D: through a restart; also for a log that the store denies | Holds |
| A long gap is found after the failover | D: listings take 3 s; served, then stopped, until `resume`; the rest of the log is kept | Holds |
| A denied run is damage, and spares newer streams; an outage or refused credentials are not | D: a proxy answers 403 or 500, for one object or all; 500 or 503; the status names the object and the error | Holds |
| A recovery that hangs is overdue after 15 s | D: not before 14 s, and by 20; 503; every record once it is mended | Holds |
| Quarantined work is retried after 30 s | D: not within 20 s, and by 35 | Holds |
| Moves do not renew a TTL's grace | W: most of the streams move three times after their readers have left | Holds |
| A client that waits is not refused within 8 s; a refusal names its reason | Every cluster. D: 4 s of work at once over HTTP/2, on a shared core | Holds |
| A client that gives up is refused at once | F: within 2 s, and half within 0.5 s. D: by `Prefer`, or by cancelling, which `Prefer: wait=30` rules out; never a connection's only request | Findings 18 and 23 |
| Appends that are turned back are stored once and in order | F: P1, P2 and P5, and the order of producers and batches | Holds |
| The heaviest tenant waits, and locks no other out | F: before any fault. D: one tenant and forty, with idle connections, tails, stalled uploads and untaken responses | F: finding 18, in three runs of four. D holds. |
| A store that is short of bandwidth only slows appends | D: a second's worth at once, at 1 MB/s | Finding 18 |
| What is idle is taken back | D: the same; stalled uploads get 429 | Finding 20; now holds |
| A tail ends with its token while it waits for the store | D | Finding 21; now holds |

### Promised since `40d21bb`

*R* is the rebuilds, which are held to the same promises of safety. No old node can reach a copy of the database there, so no stale read is excused.

| Promise | How it is checked | Found |
|---|---|---|
| P1, P2 and P5 hold across a rebuild; records, producers, forks and deletions are as they were | R: in run 43, 16,787 appends were acknowledged without a database, 21,819 retries crossed a rebuild, and 360 families each had one order | Holds |
| Old nodes are fenced, and acknowledge nothing more | R: 836 appends to nodes that ran on, woke up, or had their PUTs delivered late | Holds |
| A rebuild gives way to a working cluster | R: into an empty database, and with `--replace` over the working one. It exits with 1, no epoch ends, no request fails, and a node can still start. | Holds |
| A backup needs `--replace`; a rebuild can be interrupted and run again | R: killed as it claims the bucket, before the first WAL is recovered, and after it | Holds. Each whole rebuild took 6 to 7 s. |
| A rebuild stops at a gap and names the object; `--accept-loss` goes on; the old database is then refused | D | Holds |
| A light load has three writers, spread over the zones | R: four nodes in three zones; the status shows one standby | Holds |
| `check-store` fails a store that overwrites, leaves no key, and is safe beside a cluster | D: with a sound store as the control | Holds |
| An HTTP/1.1 connection can be used again after SSE. HTTP promises this, and the documents make no exception. | D: three responses on one connection, each followed by a read | Holds |

### Promised since `d89f76e`

*E* is the feeds, *Z* the zones and *B* the blackouts. All three have tokens, and are held to the same promises of safety. The counts are of run 47.

| Promise | How it is checked | Found |
|---|---|---|
| P1, P2 and P5 hold while one log bucket is down or emptied, and nodes die | Z: 19 faults, among them a paused writer that wakes to a bucket without its fence, and a rebuild | Holds |
| Appends go on without one log bucket, and a zone is replaced within 10 s without its own | Z; `working_log_buckets` shows the fault | Holds |
| Appends and reads go on for minutes without the database | B: 24,593 requests to live owners, and none is refused; nothing is lost when the owners then die | Holds |
| A feed misses no change | E, Z, B: at each `up_to_date`, it has sent all that was acknowledged before the request; at the end, every stored record and each name's latest state | Holds, 67,979 appends and 22,451 other changes, counted for each follower |
| A feed's records are in order, without gaps, and are the stored ones | E, Z, B: for followers, the group as a whole, and exports | Holds, 76,541 changes |
| A feed remembers deletions for `--feed-retention` | E, Z, B, D | Finding 24; its drill now holds |
| A stream is with one worker at a time | E, Z, B: no two workers whose commits confirm their shares for the same moment had the same stream | Holds, 477 pairs |
| Records keep their headers | E, Z, B: in batch reads, numbered records, forks, feeds, exports and restores | Holds |
| A backup has all that was acknowledged before its time, and nothing sent after its window | Z: after a prune, four are restored as clusters, which remember producers, and one by `--prefix`. Each restore is first killed, unless it ends sooner. | Holds, 56,951 appends |
| An erasure deletes forks too, and a purge leaves no byte | Z: 79 erasures in faults. After a purge in calm all four buckets are searched, and the records that were not erased are the control. | Holds, 237 records |
| Narrow rights | E: ten grants against 19 kinds of request; what is forbidden has no effect; producer IDs are a subject's own; `_freshet/` needs `--admin` | Holds, 1,117 |
| Revocation and suspension | E: the node that revoked never takes the token again, nor does any after all were killed; its tail and feed get no later record | Holds, 1,874 and 42 |

### Not checked

- **They need what the check does not have:** real S3, its policies and its credentials, a small disk for the 507, Docker and Kubernetes, a
  browser for the console and the chat, XXH3 for `/v1/map`'s hashes, raw HTTP/2 for its limits and reset floods, and
  the peer protocol for a peer without the secret.
- **They have checks of their own, which are not independent:** stock clients (`scripts/conformance`), the Rust
  client's calls that the command line does not make, the stored formats, and all figures.
- **They were left out:** the bounds on memory; `--weight 0`;
  `--tls-ports` and TLS between two nodes; the sweep of a crashed merge's copy; the counts in `/stats`; OpenAPI's
  contents; clocks that differ within a cluster; damage in a cluster; times under churn;
  a node cut from a store that also fails many of its PUTs (here it fails 1%), the compound fault of `27b18e3`;
  a backup that only a moved shard dates; that no failover happens and
  no node starts while the database is down; the 64 empty objects of a sealed epoch; `/ready` just after a pause;
  P4's 10 s and SIGTERM's 38 s for an owner with a large backlog; that a node refuses a format, schema or peer protocol
  of an unknown version; that both halves of a pinned shard stay pinned; that a node's weight and pins end with its epoch.
- **Of the newer promises, these were left out:** connections without a token; a gateway's connection;
  that over HTTP/2 only one request is reset; the reasons `link` and `memory`, which no load is built to provoke; that `--memory`
  bounds the process and a recovery; a store that throttles; the pace of moves; a node that hangs for 4 s but still beats;
  quarantine of a compaction, and in a cluster; an overdue adoption; the loss of a zone, and a restart of more than four nodes; that compaction goes on around damage, how
  much a salvage may lose, and a salvage in a cluster; the copies that cannot be told apart, and `--store-name`; a failover of PostgreSQL behind PgBouncer.
- **Of the promises since `40d21bb`, these were left out:** a rebuild while old nodes can reach a copy of the old database, two rebuilds at once, or one
  during a split; that a rebuild forgets weights, pins and quarantines, and that its time does not depend on the number of streams; that writers are
  added and removed with the load or a backlog; `cross_zone_bytes_total` and the writers' metrics; the other rules of `check-store` on a store that
  breaks them; the test of conditional writes every 10 s; `password_file`; Google Cloud Storage and Azure; the memory of an SSE reader; checkpoints in
  parallel parts; and the new exceptions to the promised times: clusters of over 500 nodes, a peer link that dies silently, and the 1.5 s after a slow upload.
- **Of the promises since `d89f76e`, these were left out:** subscriptions and webhooks; identity providers, `--max-token-lifetime`, tenants' limits and usage, and how soon
  a revocation reaches other nodes; the TypeScript and Python clients; S3 Express itself, the default rate of PUTs to log buckets (Z uses 30 a second), one log bucket,
  two that fail, turning them on or off, and copies of a cluster that has them; an outage of the database that outlasts 64 checkpoints; feeds of forks, of trimmed or
  expired streams, and with clocks that differ; a feed's position in a restored cluster; Parquet; the limits of headers, and headers in `/v1/tail`; forks, deletions and settings
  in backups, `--overwrite`, `--recheck`, `backup verify`, and a prune beside a backup; a purge during faults, and `kept` in an erasure; `bytes` and `changed_ms`.

The forgeries show that the checks can fail, not that this load would provoke every bug. `d7a51e1` fixed a listing that
failed on a source that had just expired, which runs 9 to 13 had missed because they listed no such stream.
