# The simulation, and what it found

**Status:** in use.

**Problem.** The bugs that matter here need three or four rare things at once, and a failure among
real processes cannot be replayed.

**Choice.** `freshet-sim` runs the real node on an executor of its own. A paused tokio runtime
would have been less code, but it runs tasks in the order of their wake-ups, which `tokio::sync`
draws at random, and it cannot freeze one node's clock. Ours draws the next task from an ordered
set. A seed takes about 0.07 s of one core.

    cargo run --profile sim -p freshet-sim -- --seeds 10000
    RUST_LOG=info,client=debug cargo run --profile sim -p freshet-sim -- --seed 7

The history checker searches for no order of events. Unique records and sequence numbers give it
away, so the check is a sort. The price: an acknowledgement names no stream ID, so one whose stream
was deleted before anybody read it is checked only against its neighbours in time.

## Bugs

Any change to the node sends a seed another way, so `regressions.rs` keeps each bug as the
conditions that bring it out. The last column is how many of those seeds failed without the fix. It
drifts: one that failed 4 of 100 later failed none, so it and the next thinnest now have 400 seeds,
and the others were [counted again](#counted-again).

| What broke | Seen as | Fix | |
|---|---|---|---|
| A joiner was sealed, and its mark swept, before it probed that mark. The probe's write went through, and the node stopped for good, blaming the store. | a node stopped, 7 of 4,000 seeds | The probe counts only if the epoch is still unfinished. | 10 of 200 |
| A node whose requests reached the database, but not the answers, went on beating. Moves to and from it hung. | no service in 10 s, 1 of 4,000 | After a failed beat it is silent until a read gets an answer. | 17 of 100 |
| The sweeper deleted a merge's inputs before their owner had heard that its commit was made. Readers were told that data was damaged. | false damage, 1 of 4,000 | A missing object is judged once the commit in flight is settled. | 30 of 100 |
| A read that had fetched its records was refused, because its own share filled the waiting budget. Readers that retried never finished. | no read-back, 4 of 4,000 | Its share is given back before the answer takes one. | 38 of 100 |
| Each failure doubled a listing's time limit, so one lost request after an outage held up a start for longer than 10 s. | no service in 10 s, 1 of 25,000 | A second line of attempts, with a ceiling, starts after 3 s. | 75 of 100 |
| After a restore, a node that had missed the lost commands sealed its peers until the log was as long as the marks asked. It served their shards as empty and **swept acknowledged records**. | a stream vanished, 2 of 25,000 | Marks carry a fingerprint of the commands, and adoption checks them too. | 4 of 300 |
| A restore lost a join whose answer was on its way, and another node got the same epoch. | a slot's bytes changed, 3 of 8,000 restores | A joiner checks that the map's member is itself. | 8 of 100 |
| A restored log grew past a running node between two of its looks. The node applied the new commands to its old map, which then matched the marks, and it recovered a peer from the restored manifests. | **two records with one number**, 1 of 100,000 | News is read together with the last four known commands, which must be the same. | a test in `crates/node` |
| Quick failures bought a query of the command log 8 s, and the steward then lost it. Free shards waited. | a tail waited 2.5 s, 1 of 20,000 | Only timeouts buy a call to the database more time. | a test in `crates/node` |
| After two failures a GET and its hedge had 3 s each, and both were lost. | a tail waited 2.1 s, 1 of 20,000 | Another is sent each second. | a test in `crates/storage` |
| Room that came free went to whoever asked next, so a node of 256 KiB could refuse one stream for 10 s while it served the rest. | no service in 10 s, 2 of 100,000 | A reserve, of which a stream may use more the longer it has been turned away. With the same reserve open to all, 3 of 100 still fail. | 26 of 100 |
| A tail that had fallen behind was refused like any other reader. | hidden by a waiver | It counts as having waited 8 s already. | 5 of 400 |
| A link had one queue, and a tail's update sat behind read answers of 110 and 183 KB. | a tail waited 2.4 s, 1 of 100,000 | Large answers go in slices of 16 KiB, and all else passes between. Slices alone made it worse, since a tail's own read then came last: that goes first, cut to what the link carries in 100 ms. No regression fails without that cut. | 9 of 400 |
| A restore undid a command that the steward was waiting to read. It waited for ever, and no shard was placed. | no service and no error, 2 of 8,000 restores | A log that is shorter than a node has heard it to be stops the node. | 24 of 300 |
| A node that ran on through a restore saved a snapshot in which a sealed node was live. Nobody could seal that node, or would recover it. | the same, 1 confirmed and 1 likely of 8,000 restores | The map's live nodes are checked against the ledger. | a test in `crates/node` |

### Counted again

After `2616401`, each fix was taken out in turn, and its regression run in a dev build on one core.

| Regression | Taken out | Seeds that fail | Time |
|---|---|---|---|
| sealed while it joins | asking whether the epoch is unfinished | 7 of 200 | 13 s |
| cannot hear the database | the silence after a failed beat | 15 of 100 | 11 s |
| runs that are swept | waiting for the commit in flight | 28 of 100 | 14 s |
| readers that fill the budget | giving the share back | 61 of 100 | 17 s |
| a lost listing | the second line of attempts | 81 of 100 | 1 s |
| a log that grows back | the marks' fingerprints, and the check at adoption | 5 of 900 | 50 s |
| a forgotten join | the look at the map's member | 7 of 100 | 4 s |
| an overloaded node | the reserve | 44 of 100 | 17 s |
| a command that a restore has undone | stopping at a log shorter than was heard | 23 of 300 | 4 s |

The log that grows back is the thinnest, so each half of its fix has a test in
`crates/node/tests/cluster/rollbacks.rs` that fails without it. With the reserve open to all, only 1 of the
overloaded node's 100 seeds fails, but so do 4 of the 400 for a tail that is behind.

## It bites

Each rule was taken out in turn, and the first 1,000 seeds were run.

| Without | Seeds that fail |
|---|---|
| confirming ownership before a read is answered | 43 |
| reading a slot back after "already exists" | 39 |
| the window | 23 |
| taking in the batches that fencing turns up | 6 |
| keeping the final slots | 470 |
| the floor below which an unreferenced object is garbage | 182 |
| hiding records that are not durable | 45 |
| refusing a change that is sent again across a deletion | 5 |
| never sending a plain append again | 120 |
| checking marks | 41 |
| opening a new cohort for a record that the latest would not keep long enough | 201 |
| trimming within a sixteenth of the retention, and not two | 39 |
| adding up the cohorts of two heads | 191 |

## What it does not demand

- **Fresh reads after the database is restored under running nodes.** If the backup is older than a
  seal, it tells the sealed node that it is still the owner, and a read there can be stale (2 of
  8,000 such restores). Only a write for every read could prevent that. So in those seeds a read may
  be old but not wrong, and the cluster must serve or stop with an error, both before and after it
  starts afresh. Stop every node before a restore.
- **Delivery in 2 s on the streams of an owner that is sealed** just after the faults have ended.
- **Noticing the loss of a log's newest objects,** which looks as if they had never landed.
- **Races between threads.** Tasks switch only where they wait.

## Demands that were changed after they failed

Each was checked by someone who had not written it, against the five promises.

| Change | Verdict |
|---|---|
| `caec5ce`: a later owner may answer a repeated create | Right. The epoch in that answer is not the one that stored the records. |
| `caec5ce`: an append that would create a stream may call it empty | Right, but the answer then went unchecked, even for a stream that had records. That is now a breach of P3. |
| `347470e`: the read-back asks progress, not fairness | **Excused a defect**, unfair admission. Undone. |
| `e78f660`: no 2 s once any node has refused a call | **Excused a defect**, and for every stream. Undone. |
| `bbb5182`: no 2 s once any node has rejoined | Too wide. A sealed owner is not healthy, but the others are. Now only its streams are excused. |
| `e78f660`: after a restore under running nodes, only acknowledgements and a cold read-back | Stale reads are outside the promises, which assume that a commit is durable. But it also stopped checking what reads held, and **excused a defect**: the steward that waited for ever. Both demands are back. |
| Final fences are audited only for nodes that held shards | Right. A release commits past a shard's last entry, and a sealed node gets no shard, so such a log holds nothing that could be acknowledged. |
| `c2ead01`: a log is collected when only fences are left | Right. Up to 64 are kept, and the old count of 32 let data remain. |
| `003667b`: each phase is measured within its own bounds | Right. It moves reported figures only; breaches are still found over the whole run. |
| `1af0bd1`: the last read-back avoids silent nodes | Right. It still reads every stream, and a node that exits still fails the run. |
| `262d214`: the bucket is verified after each run | Only stricter. |
| `0afed41`: a record ages from its sending, not from the last answer that lacked it | The first check asked more than was promised, but the second asked less. [It now uses the timestamp too](#retention-and-pins). |

## Open

These need conditions far harsher than a seed usually draws. None was seen to give a wrong answer.

- **Turns go to streams, not to clients.** On a lone node of 256 KiB with about 90 clients, one
  client of a busy stream was refused for 10 s while others of that stream were served (2 of 1,000).
- **More load than a node of 256 KiB can carry.** The regression for an overloaded node has 8 clients
  and 40 streams. With 12 clients, 3 of 100 seeds fail, and with 16 and a storm of 3 s, 43 do; with 8
  clients and 80 streams, 28. The first failure of each is a stream that was not served, or not read
  back, in time. The cause has not been traced.
- **Reads that ask more than a link carries.** With six clients in place of four in the regression
  for large reads, on a link of about 50 KB/s, the read-back takes over 10 s in 2 of 100 seeds.
  Smaller chunks did not help. Most likely the queue of large answers, which is bounded in bytes and
  not in time, is full of answers that nobody awaits any more.

## 100,000 seeds

Seeds 0 to 99,999 at `3c62c6e` had four failures: one wrong answer, after a restore, and three missed
time bounds. All four were traced to the server, or to conditions like those of a seed that was, and
fixed there. With stricter demands, the same seeds had **none** at `c484d2d`, and none at `ce410e1`.

## Five seeds in 100,000, after forks

At `09b2efd`, seeds 42280, 66898, 81106 and 99890 could not read a fork back on nodes of 256 KiB. A read
which is referred to a fork's source lost its place in the line; it now keeps it. That the seeds pass with
the fix shows nothing, since it sends them another way. So it was switched on only where their read-back
begins, with all before that the same: all four then pass, and still fail with it off.

In the fifth, shards stayed free for 3 s while the steward was still joining. The next oldest nodes now
give them out after half a second. Each fix has a test in `crates/node` that fails without it.

The next 100,000 had one failure, 13960. A log object was damaged at rest before its writer had heard that
it landed, and the writer read it back for ever. It now gives the slot up after four wrong reads, as it
does a torn one, and that seed ends with a clear error. After that, none of 100,000 failed.

## Retention and pins

Half of the seeds give some streams a retention of 1 to 19 s, and in about half an operator pins shards.
The checker lets age explain a trim only of records that were sent at least that long before, and no read
may get a record that is a sixteenth older. Seeds 0 to 19,999 at `3a795f0` had no failure.

The check first counted a record's age from the last answer that lacked it, and 3 of 1,000 seeds failed. The
server counts from the timestamp, which it gives before the record is durable. So a store that stalls uses
up some of the retention, and could use all. Timestamps are part of the logged bytes and cannot wait for the
upload, so the check now counts from the sending, and [the protocol page](../../docs/protocol.md#retention)
says what "stored" had left open. Nothing checks that a pinned shard stays put: `crates/core` tests that.

**A second look.** The first check was wrong. Before the change the page already said "stored" of a record's
timestamp, under `?since=`, and P1 is about faults, not about a trim that the stream's creator asked for. But
what it saw is real. Written anew, it fails seed 585 of the first 1,000: an append to a stream with a retention
of 17 s was sent at 15.9 s, acknowledged at 24.5 s and gone by 35.6 s. **A retention must be longer than the
outages of the store that its records are to outlast.**

The second check was too lenient in three ways, which are now closed:

- The promise counts from the timestamp, which may be seconds after the sending. The simulation now holds
  each record that a client has read to its timestamp, and no timestamp may be ahead of every clock.
- A fork could drop what it had inherited at any time. That is now as old as the request that made the fork.
- One stream's retention excused trims in every stream of its name. Now its creation decides, if that is known.

| A server that | Seeds of 1,000 that failed | And now |
|---|---|---|
| trims 5 ms early | 0 | 1 |
| trims 50 ms early | 43 | 48 |
| keeps a fork's first cohort for 1 s | 50 | 64 |

The real one passes seeds 0 to 9,999. The checks of closings and of asked trims, which moved to `causes.rs`,
mean what they did at `612ddbf`. Nothing here checks that a fork's records go in time.

## Two seeds in 100,000, at `4d7f861`

**31641: two records with one number, after a restore under running nodes.** The restore undid a release at
position 22, and another command took that place. The steward, which had read the release, then saved its
map as the snapshot at 22. Whoever loaded that gave the shard to its heir, with manifests that lacked the
last checkpoint. The earlier fix for such snapshots had looked only for ghosts among the nodes. The database
then came to keep a snapshot only if it had the snapshot's last command in that place.

That suggested a twin, which no seed had found and a test then showed: the heir itself has read the lost
release, and the log is again exactly as long, so there is no news to compare. So an adoption checked the
log's last commands after it had read the manifests. The first compared one command and the second four, which is
no proof. A fingerprint in the database has since [replaced both](restored-logs.md).

**21333: a tail waited 2.4 s.** All three nodes had just been sealed, and each sat out its probation of 3 s
while every shard was free. That was always so; but an append that is answered from a dead owner's log let
the calm begin before there was an heir. A probation now ends once some shard has been free for 400 ms.

At `722a608`, none of seeds 0 to 99,999 fails.

## One seed in 100,000, at `8a08d8e`

**3067: a tail waited over 2 s, while its shard was closed for 4.** The first guess, a call to the database that
had been lost in the storm, was wrong. The owner had a long outage's log still to checkpoint, and was told to move a shard.
It made one checkpoint, closed the shard, and only then worked off the other hundred. It now keeps the shard open for
as long as each pass over the backlog halves it. With the default sizes, this took a backlog of over 128 MiB.
Halving bounds the work at twice the backlog, where waiting for it to be small might never end. No other rule was
tried. Planned moves took 0.51 to 0.69 s with it, and 0.55 to 0.64 before.

At `5ba70ca`, none of seeds 0 to 99,999 fails.

## One seed in 3,000, with quarantine

**2036: a stream was not served for over 10 s.** Two nodes died by chance while they recovered one log, so
[quarantine](quarantine.md) had it replayed shard by shard, and one shard at a time: 32 of them, at 0.55 s each.
The first replays now run side by side, and only a shard that a node has died with is retried alone. A
poisoned log still costs seven nodes. A test in `crates/node` fails without the fix. A third death
by chance, during those replays, then made all of that node's shards go one by one, so now only six run at once.

A storm may now also restart a machine on an empty bucket, where its node must refuse to join. Without the
checks of the bucket's identity, 20 of 200 seeds fail. It also restarts the database, starts nodes on [copies](copies.md) of the bucket, and
runs drills that delete every stream on copies of both. In one plot, nodes with a copy of the database try to take the real bucket, and
one of the two databases must have every record in the end.

See also [why a seed replays](simulation-replay.md), and [the seeds at peak load](simulation-at-peak.md).
