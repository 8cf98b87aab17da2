# The simulation, and what it found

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
conditions that bring it out. The last column is how many of those seeds fail without the fix.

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

## What it does not demand

- **Fresh reads after the database is restored under running nodes.** If the backup is older than a
  seal, it tells the sealed node that it is still the owner, and a read there can be stale (2 of
  8,000 such restores). Only a write for every read could prevent that. So those seeds check the
  acknowledgements, stop the cluster, and read back from one that starts afresh. Stop every node
  before a restore.
- **Delivery in 2 s from a cluster that is shedding load.** A tail that has fallen behind reads
  again, and is refused like any other reader. Nor are readers served fairly then. The same goes
  for a node that is sealed as stalled just after an outage of the store has ended.
- **Noticing the loss of a log's newest objects,** which looks as if they had never landed.
- **Races between threads.** Tasks switch only where they wait.

## Open

Of seeds 31,000 to 44,999 at `bbb5182`, two miss a time bound. Neither gave a wrong answer.

- **32384:** one stream's appends are refused for 10 s by a lone node of 256 KiB, whose budget holds
  about ten calls while more than fifty clients ask. Admission is not fair.
- **44953:** a tail waits 2.4 s on a link that holds 512 bytes. Most likely its update is queued
  behind large reads, since a link has one queue; that has not been confirmed.
