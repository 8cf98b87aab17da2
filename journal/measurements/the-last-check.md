# The last check

An independent tester, who wrote none of the product, checked it against [the promises](../../testing/promises.md). The nodes were real processes on PostgreSQL and the stand-in store. The scripts are not in this repository.

## Again, at `58666605`

The check was repeated after the last fix, with fresh seeds, and without the other suite beside it. The method is that [below](#the-result-at-60f29fdb), and no rule was changed.

**No record was lost, repeated or reordered, no read was wrong, and the purge's fix held.** Some times were missed, and five simulated seeds failed.

| What ran | Result |
|---|---|
| The purge's three scripts | A node frozen through a purge ended no undo: 60 of 60 streams were kept, and 180 of 180 in the second script. The undo's model missed nothing, with 624 deletions and 15 faults. |
| The four recorded runs | All 233,467 recorded acknowledgements survived. No tail was late, of 630,119 deliveries. A moved stream was away for at most 2.8 s. All 70 forgeries were noticed. |
| [The new checks](#the-new-checks) | All passed. Of the crowd's 24,000 cold reads, 7,845 got 429. |
| 303 of the earlier bugs' 307 scripts, once each | 296 showed no harm, among them those of bugs 261, 333 and 547. Seven showed the open bugs 61 (at 42,000 appends a second), 81, 129, 136, 294, 310 and 339. Bug 339's other script missed it this time. |
| 2,300 seeds: as many of each suite as [below](#the-simulation), from first seeds that are 10,000,000 higher | Four of `peak` and one of `clocks` failed. Each fails with the same message at `60f29fdb`. |

| What missed | Verdict |
|---|---|
| `clocks` 15700128, which has a rebuild: one unused pack was never collected. | **New, and not traced.** The check cannot tell a late sweep from a leak. |
| `peak` 15300032, 15300102 and 15300270 had a p99 of 1 or 2 s ten seconds after a `SlowCore`. In 15300193 one request was not served then. | They fit [the slow writer among busy ones](../decisions/late-machines.md#what-is-left). Not traced. |
| 3,138 appends took over 2 s, in the store's two outages or up to 4.1 s after them. | [As before](#the-missed-times) |
| 25 appends took up to 6.2 s, while a move waited out an outage of the database. | Bug 339 |
| 1,200 looks found a TTL that should have ended, up to 31 s late. | As before |
| One of 1,397 changes without a fault took 2.1 s to reach a live view, where 2 s are allowed. It came 1.6 s after the end of a restart of all nodes. | Not traced |

All that was started finished. The four scripts that need 0.1.0, and [what was not run before](#not-run), were not run.

## The result, at `60f29fdb`

**No record of a live stream was lost, repeated or reordered, and no read was wrong. One promise broke:** [a node that had missed a purge ended later undos](../bugs/purge-ordered-twice.md#the-real-cause).
The undo's model missed kept streams 68 times for that. Its fix came after this run, and [the repeat](#again-at-58666605) checked it.

All ran side by side on 32 cores, with release builds, beside builds and another suite. The load average reached 230, so **the times are only indicative.**

### The records

Three nodes served [the earlier trials' clients](trial-of-keys-views-and-the-backlog.md#the-recorded-runs). The first three runs had keys, live views, metadata and large records.

| Run | Faults | Recorded acknowledgements | The longest that a moved stream was away, s | The slowest tail, s |
|---|---|---|---|---|
| From 0.3.0: up, back and up with kills, and finalised as a writer is killed | A kill, a pause, two cuts, a move in an outage, odd PUTs, outages of the store and the database, a restart of all | 69,359 | 2.7, or 3.9 after the store's return | 0.3 |
| One writer, three threads, with bursts | A kill, pauses, three cuts, a SIGTERM, four starvations, an outage of the store, a restart of all | 64,335 | 2.8 | 0.3 |
| Three writers at 75 to 95% of one shared core | A kill, a pause, a cut, a SIGTERM, an outage of the database, a restart of all | 49,330 | 2.6 | 0.5 |
| Claims, conditions, settings, pages, TTLs and retentions | The same, and the two other cuts | 48,361 | 3.2 | 0.6 |

No tail was late, of 604,854 deliveries. [The missed times](#the-missed-times) are below. The checker noticed all of 57 forgeries of the first record, and all of 13 of the last.
In an earlier try it had missed one of each. One forged a healthy stream's wait where the only writer was dead. The other removed more late TTLs than it added early ones, so each rule's misses are now counted apart.
The last run's rule for offsets had to be mended for [salts](../decisions/offsets-name-their-history.md), as in [an earlier trial](trial-of-the-upgrade-from-0-3-0.md#findings). Nobody else has checked these two changes.

All of [the new checks](#the-new-checks) passed. Of 24,000 cold reads that were not cancelled, on 512 MiB, 4,475 got 429. So did one of 53 tails that began behind them, and another took 2.1 s.

### The earlier bugs' scripts

| Of 307 | |
|---|---|
| 291 | No harm |
| 7 | The harm of the open bugs 81, 129, 136, 294, 310 and 339 |
| 1 | Bug 61's gave no verdict, since its nodes were only 51 to 57% busy. With 42,000 appends a second they were 55 to 73% busy, and it showed the bug: healthy streams waited up to 7.7 s. No tail took over 1.4 s. |
| 3 | **Harm on crowded cores, and none in a second run on quieter ones.** Bug 261's had one late listing of 600. In 547's the node got a quarter of its core, and 2,432 of 4,000 tails gave up. In 333's, Python's producer gave up after 78 s on an uplink of 2 Mbit/s, which is not traced. |
| 1 | Bug 524's lacked a package, and then showed no harm. |
| 4 | Not run: those of bugs 300, 301, 306 and 313 need 0.1.0 beside this release. |

Each ran once, without its control, in a network of its own. Those that [can miss their bug](rerunning-the-reproducers.md#again-at-9f828315) were not repeated. Beyond [the earlier mends](rerunning-the-reproducers.md), they needed these:

| Scripts | The mend |
|---|---|
| All from before 0.3.0 | `--min-writers 3`, which was the default |
| Whole restores | The `--original` that the refusal names, or `--without-original` for one script each of bugs 5, 6, 17 and 18 |
| 41 and 312 | nginx gets the nodes' admin ports. |
| 47, 249, 262 and 371 | `storeAnswer` takes a function. In 249 the page also loads the chat, and calls `attach`. |
| 377 | An old `trio` is hidden. |

### The simulation

A development build ran `freshet-sim --suite SUITE --from FIRST --seeds N`.

| Suite | First | Seeds | Failed |
|---|---|---|---|
| `faults` | 5400000 | 800 | 0 |
| `one-writer` | 5500000 | 400 | 0 |
| `extensions` | 5600000 | 300 | 0 |
| `clocks` | 5700000 | 300 | 0 |
| `views` | 5800000 | 200 | 0 |
| `peak` | 5300000 | 300 | 3 |

Seeds 5300126, 5300161 and 5300252 had a p99 of 1 s, against 0.35 to 0.45, ten seconds after a `SlowCore`. That fits [the known issue of a slow writer among busy ones](../decisions/late-machines.md#what-is-left), but they were not traced.

### Not run

The `mass` suite, log buckets in the records, more than three nodes there, a storm of cancellations, many writers, and TLS in the new checks.

## What broke before the last fixes

| Finding | How it showed | Since then |
|---|---|---|
| **A second purge ended the undo of later deletions.** | The undo's model missed one of 642 kept streams at `149ca9e0`, just after a purge had returned. With the command's first node frozen for 3.5 s, 4, 31 and 6 of 60 such streams were not kept. Without that, all were. | `60f29fdb` mended the command line, which the checker had wrongly blamed. [A node that has missed the purge orders it](../bugs/purge-ordered-twice.md#the-real-cause). |
| **A cancelled claim or patch of the metadata reached a later stream of its name,** with [only appends tied](../decisions/tying-late-changes.md). | Ten of ten of each, after a relay's pause of 2.5 or 4 s, and one claim after a backlog and a move | Those are tied too. |

**Another wrong guess** about the first was that the new ties had dropped the term that keeps a deleted stream. All 300 deletions around pauses were kept or refused.

## The new checks

| Of | What it does | It can fail |
|---|---|---|
| [Gathering, and the one task](../decisions/gathering.md) | Bursts of up to 64,000 appends, with silences between, take two nodes of four threads past half a core and back. Lone appends and tails beside them, and just as each ends, must take under 2 s. All that is acknowledged is counted in the streams. | A forged count was noticed. |
| [A starved writer's relief](../decisions/late-machines.md) | The only writer runs for 10 ms in each 40, under recording clients. As it begins to give its shards away, it is killed, or both others are, or the database fails. Then all nodes are starved. | By the record's forgeries |
| [Cold reads](../decisions/cold-reads-in-one-round.md), [read-ahead](../decisions/shared-read-ahead.md) and turns | Seven kinds of read, and listings with last records, follow a model of 3,000 streams on nodes of 256 MiB, through trims, forks, deletions, compactions and packs. Streams of about 10 MB are trimmed or replaced under their readers. Floods of reads are abandoned. Nodes fail, and the store flips bits, hangs, throttles and goes down. | A forged model was noticed. |
| A crowd of cold reads | Tens of thousands at once, of which half are cancelled, beside appends, tails and forks | Not shown |
| Late changes | Changes of 14 kinds are cancelled in a backlog or a pause. Their streams are then deleted or erased, and made anew. | At `d9c80115`, 4 and 30 of 140 reached the new stream. |
| Feeds after an undo | Six feeds in two languages, on links that are cut at random, must end with the cluster's state. | Not shown. It did not find the false `rolled_back` of `d9c80115` either. |

## The missed times

**The earlier record's 70 untraced waits** [at `449d2364`](trial-of-keys-views-and-the-backlog.md#again-at-449d2364) were appends. No tail was late. All 70 began between 1.4 s before and 2.8 s after the end of the store's outage, and ended up to 4.9 s after it.
The report had filed them under the next fault. Another 245 of the 1,569 also ended over 2 s after that outage.

On one node with 1,000 appends a second, at `d9c80115`, new appends then spent that time in `hold`, and their own write took as long as ever. They wait behind the outage's backlog.

| Sent after the store's return, s | 0 | 1 | 2 | 3.3 | 4.3 | 5.3 | 6.8 |
|---|---|---|---|---|---|---|---|
| Acknowledged after, s | 4.8 | 4.2 | 3.2 | 2.3 | 1.5 | 1.1 | 0.13 |

That is now a known issue. The checker's rule is unchanged, and it now also says of each miss how much of it lay outside an outage.

**At `60f29fdb`** the records missed these times:

| Misses | What they were | Where the manual says so |
|---|---|---|
| 3,211 appends of over 2 s | In the store's two outages, or up to 4.8 s after them | The assumptions, and that known issue |
| 2 appends of 2.2 s | To streams that had just been adopted, after their move had waited out an outage of the database | Bug 339 |
| 1 long-poll of 14.3 s | Its stream failed over meanwhile. | A new known issue |
| 660 looks at a TTL that should have ended, up to 51 s late | The rule is that of 0.3.0. Before the first fault they were up to 2.5 s late. | The 3 s and the 5 minutes of [the promises](../../docs/promises.md) |

Live views agreed within 2 s without a fault, and within 5.2 s of a listing during one. A successor with 256 MiB took 31 s to serve 369 MB of large records, which is a known issue.

**A backup waits for many listings in turn.** With 500 streams on one node it took 8.7 s, or 31 s with 0.5 s added to each listing. With 1.1 s it had not ended after a minute. 0.3.0 took 8.2 and 30 s. That is a known issue too.
