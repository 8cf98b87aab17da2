# Do the fixes hold?

Each bug that was known at `67822936` had been fixed with a test. But most had first been shown by a throwaway script on real processes, and a script can pass without doing its damage.
So an independent check ran those scripts again, tried to break the fixes that nobody had tried yet, and ran every chaos scenario. The scripts are not in this repository.

It found no loss and no wrong answer from a node. It found [an outage under random throttling](../bugs/throttled-at-random.md), and more values that the TypeScript client changed ([bug 247](../bugs/bug-247-typescript-changed-values.md)).
[The last seeds](last-seeds.md#with-the-rings) has the simulation's results.

## The scripts

There are 27 for the 42 bugs that lost data, answered wrongly, leaked or were stopped by ordinary surroundings, and 96 for bugs 1 to 52 and 73 to 77.
None shows harm at `32ccb2a6`, or at `bd2d0362`, where bug 50's was not run. Ten had to be mended first:

| Bug | Why the script stopped, or proved nothing | What its copy does |
|---|---|---|
| 1, 51 | Since bug 246, `work()` must be told who commits. | It passes `auto_commit`, which is the earlier behaviour. |
| 50 | The same bug renamed `FeedWorker::next`. | It calls `commit_and_receive`. |
| 15 | It took the last column of `cluster status` for the state. That is now the release. | It looks in every column. |
| 208 | Since bug 224, an export's position is in SQLite. | It reads it there. |
| 243 | Since bug 237, a fork needs a right on its source. | Its tokens have that right. |
| 7, 8, 25, 73 | They took new keys for new objects. In a ring those are mostly blanks. Three of them passed all the same. | It picks objects whose first 64 bytes have changed, and fails unless they are gone afterwards. |

The copies for 7, 25 and 73 can also have the store forget the writes, so that the keys stay. Each was run on a build in which a recovery's safeguards could be switched off:

| Bug | Its objects are | The recovery does without | Result |
|---|---|---|---|
| 7 | Lost | Holes; or progress reports, reading ahead and the listing | No harm |
| 7 | Lost | All four | Records vanish |
| 7 | Forgotten | Progress reports and the listing | No harm |
| 7 | Forgotten | Those, and reading ahead | Records vanish |
| 25 | Lost | Progress reports | No harm |
| 25 | Lost | Those, and holes | 127 records vanish |
| 25 | Forgotten | Progress reports | 127 records vanish |
| 73 | Lost | The wait for the third bucket | Sound shards stop |
| 73 | Forgotten | The same | Three records vanish, and a number is used again |

At first, 73's copy passed without its safeguard too. Its third bucket took 50 ms, and so answered before the recovery was done. The table is of a variant in which it takes 400 ms.

## Attempts to break the other fixes

All 42 bugs have an entry here that names a test. Fourteen entries told of no independent attempt on the latest fix, or only of a reading. These were then made, on real processes:

| Bug | The attempt | Result |
|---|---|---|
| 23 | Streams with a TTL or retention of 3 s, through 12 kills and pauses, with stalls of the store and the database | All 6,602 reads after an acknowledgement had the record. 137 of those appends had taken over 3 s. Told to expect 9 s, the script found 724 missing. |
| 149 | 48 ways to take one change at a time from a worker, plain and with asyncio | Each advanced or raised. An abandoned asyncio loop can print an ignored exception at exit. |
| 160 | The only clock jumped by hours, both ways, over seven restarts. Tails were resumed as of 15 earlier moments. | 16 starts were right, 322 got `time_stepped`, and none was wrong. |
| 238 | `adopt-copy` was killed at each of its 14 requests outside the WAL, with progress reports newer than the WAL. The bug's own script copies receipts, which no longer exist. | Each second run succeeded, and every stream was right. |
| 239 | `serve`, `backup`, `export`, `restore` and `rebuild` with a umask of 0, mostly in folders that were open already | Nobody else could read any of 224 files. |
| 240 | 54 ways to open a port beyond loopback without TLS | All were refused. The rule for the database was not tried. |
| 241 | A purge of a bucket with versions, with a node killed meanwhile | It was not confirmed. It was when only one log bucket had been told to keep versions. That stand-in imitates S3 Express, which has none, and the case was not followed up. |
| 242 | Nine kinds of follower from a position that is too old, twice each, some with handlers that fail | All failed both times, so none saved a position past the warning. |
| 244 | Another program filled the disk before each of eight prunes, some of which followed a killed prune or backup | All succeeded, and the backups passed their check. |
| 245 | One of three nodes was killed every 3 s during the repair of 12,000 forks | An erasure succeeded after 11 kills, and took exactly its stream's 60 forks. |
| 247 | 6,000 random values through a read and a feed, and text cut anywhere | All came back. But an `Error` and other opaque objects were stored as `{}`, which has been fixed. |
| 250 | 70 forgotten writes, no progress reports, listings of 4 s, and a last heartbeat of version 255 | The shards stopped before they were served, and all records came back with the objects. |
| 251 | The console's counts against the store's own, with failing and throttled requests | Their prices differed by 0.1%. |
| 254 | A purge and a kill, while 35% of the keys of each bulk delete failed | It was confirmed, and none of the 102 objects with erased bytes was left. |

## The chaos scenarios

    freshet-lab chaos --size SIZE --log-stores N SCENARIO

These ran once each at `32ccb2a6`, on 16 cores that were shared with builds, at a load average of 50 to 150. **So they show safety, and say little about time.** The eight scenarios at peak load ran only at their small size.

| Size | Log buckets | Passed | Missed a limit on time or on errors |
|---|---|---|---|
| Small | 0 | 22 of 24 | `failure-at-peak`, `short-store` |
| Small | 3 | 20 of 24 | `bad-store`, `failure-at-peak`, `many-nodes`, `surge` |
| Full | 0 | 10 of 16 | `bad-store`, `partition`, `sql-lost`, `sql-outage`, `zombie`, `zone-loss` |
| Full | 3 | 10 of 16 | `bad-store`, `epoch-burst`, `overload`, `rolling-restart`, `sql-stale`, `zone-loss` |

No run showed an acknowledged record lost, repeated or out of order. The full `bad-store` failed by [the system's fault](../bugs/throttled-at-random.md). The other misses look like a shortage of CPU, but that takes a quiet run to prove:

- In `partition`, streams were away for 77 s. Even connections to the lab's own proxies timed out meanwhile.
- In `many-nodes`, healthy nodes were sealed, and stock producers gave up records that had been refused. Appends took over 14 s before any fault.
- In `failure-at-peak`, the lab asks a node for the map 3 s after restarting it. Three times it got a 503, and so left out the pause and the cut.
- In `rolling-restart` seven appends got 429, and in `epoch-burst` an append's outcome stayed unknown.

A report prints only eight failures, and delays came before a failed `verify` or a wrong body. Those two checks are therefore unknown for the failed `zombie` and `sql-stale`. Delays now come last.

At `bd2d0362`, ten of the full-size misses ran again with cores to spare, and nine passed. We stopped `partition` after four minutes, so it has no verdict. `bad-store` and the small ones did not run then.

## The pause that waits

Since `b9080a29`, the harness returns from a pause only when the node has stopped. For one node that is stricter than before. The same calls were made 1,000 times on a loaded node: no thread ran on afterwards,
and a second pause of a stopped node returned too. But a pause took up to 21 ms, and `many-nodes` and `bench scale --freeze` paused their victims in a loop, so a zone no longer fell silent in one instant.
`pause_together` now signals all before it waits for any.

## The clients and connectors, at `9f828315`

The 41 scripts for bugs 318 to 338 and 370 to 388 ran once each, without their controls. Bug 383 has none. 39 showed no harm, and these two needed mending:

| Bug | Why the script stopped, or counted harm | What its copy does |
|---|---|---|
| 323 | It calls the cookbook's `load`, which has taken the client too since the fix. | It passes the client. |
| 337 | Two threads printed their 15 s at once, which it read as 1,515 s. | It writes each time and its separator in one call. |

Neither copy shows harm.

## Again, at `9f828315`

An independent check ran the scripts of bugs 1 to 294, and those of the later bugs in restores, the WAL, expiry, erasure and failovers. The build was of the dev profile, on seven shared cores.
Bug 50's script and those of the later bugs in clients were not run. The WAL's scripts ran three times. Those of bugs 55, 77, 224, 295, 301 and 341 did too, and those of 347 and 357 ten times, since they can miss their bug.

The scripts of the open bugs 61, 81, 129, 136, 294, 310 and 339 show harm. Four others were stopped by later fixes, and the rest show none.

| Bug | Why the script stopped | What its copy does | Result |
|---|---|---|---|
| 5 | Since bug 361, a restore asks the original for its erasures. | It gives the restore the store's credentials. | No harm |
| 6 | The same, and the script has emptied the original. | It passes `--without-original`. | No harm |
| 17 | The same, and the original has been put back from a copy. With `--original` the script failed too. | It passes `--without-original`. | No harm |
| 348 | An unfinished copy now refuses appends. | It demands such a refusal, and counts empty reads and reused numbers. | No harm |

These chaos scenarios ran once each with one bucket, on 23 shared cores at a load average of 6 to 32, and passed: `partition` and `epoch-burst` at their full size, and `noisy-neighbour`, `failure-at-peak`, `short-store`, `many-nodes` and `surge` at the small one.
In `many-nodes`, a restart of all nodes took 9.8 of the 10 s allowed.

## After the review of `68a9f1c4`

Its 30 scripts for losses, wrong answers and leaks ran once each against a development build of `da675529`, and none showed harm. These ran as mended copies, because a fix had changed their interface:

| Bugs | The mend |
|---|---|
| 374, 401, 508, 536, 538, 539, 540 | The page calls `transport.attach(chat)`. |
| 497, and 520's restore | The restore is given `--original` or `--without-original`. |
| 537 | The outbox takes the feed's `key`. With its own key from the stream's ID, it still sends all 20 mails again. |
| 208's export | It accepts the new 400. |
