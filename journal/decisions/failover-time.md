# How long a stream is away

**Status:** in use in part. New owners are still named first. [Sealing a ring](sealing-a-ring.md) and [serving before the checkpoint](serving-before-the-checkpoint.md) replaced the recovery's steps.

**Problem.** With 500,000 streams on the node, `chaos kill` gave 1.3 to 2.0 s and a planned move 0.9.
The number of streams is not why. A round trip to the store takes 30-150 ms, the slowest of many takes
150, and there were six in a row.

| After kill -9, ms | Before, one run | After, five | What changed |
|---|---|---|---|
| Until the seal | 238 | 63-114 | The only peer that refuses is dead after 1.25 beats, not 2.5. |
| List, read, fence, upload, commit | 459 | 302-421 | Heartbeats state the durable prefix, so slots are read beside the listing. Each fence is sent twice, since one of 32 fails in a quarter of all recoveries. |
| The heir's mark | 171 | 155-161 | Heads are fetched meanwhile, not afterwards. |
| **The longest wait of a request** | 1,191 | 660-860 | |

The last row includes the heir's first PUT, and requests that were in flight at the kill.

**Heirs are named first,** as planned moves in the map: by the sealer beside its recovery, and by a node
that drains. An heir that sees a plan loads the shard's filters. What it could not know of is the last
checkpoint, whose index and directory come in one GET. Calls that are parked for an arriving shard
fetch their heads. All of this only fills caches: no call is decided before the mark is saved, and the
order of sealing is what it was, so the model is too. These changes were not measured apart.

**A move** is now a flush, an upload, the heir's round trip and its PUT: 0.41 to 0.63 s. A large backlog is
checkpointed before the shards close, and shards from several owners are adopted side by side.

**Not done.** Uploading the last checkpoint during the flush would save that flush, 40-150 ms, but put
batches that are not durable into a checkpoint. A silent node still gets 1.8 s, because one lost
heartbeat takes a second to time out. Every adoption still lists all marks.

## One cut that sealed every node

`chaos partition` gave 4.7 to 5.0 s in about one run of three, always when a node could hear its peers but
not be heard. We first took that for the 2 s below. The logs showed all four nodes sealed within 300 ms.
Links are pinged out of step, so the first complaint about the victim came alone. One broken pair is blamed
on its younger node, which was sealed; that took the pair away, and the next complaint was alone again.

Waiting a tick longer to judge would have cost every such cut 300 ms. Instead a heartbeat also lists the
peers that have been silent for half as long, and those pairs count in deciding who is to blame. With
five simulated nodes and nothing but such cuts, a healthy node was sealed in 32 seeds of 200, and now
in none (`a_node_that_is_cut_from_its_peers_takes_none_of_them_with_it`). In twelve runs of `chaos partition`, each with nine cuts, exactly nine
nodes were sealed, and the figure was 2.04 to 3.12 s. The simulation had never
objected, since even that cascade is over within the promised 10 s.

## Two figures that were not about the cluster

**The 2 s.** A kill was reported as 2.06 s in a run whose slowest request took 1.19. A plain append in
flight at a crash fails, and the checker counts its stream as out until a later request is served, if
that comes within 2 s. Some quiet stream is often next asked for after 1.9. So however fast the
cluster is, that figure can reach about 2.3 s after a kill and 4.1 after a pause. It stays as it was.
Beside it the report now has the same *while somebody was asking*: the outages of streams that get an
append each 100 ms, one for each shard, and the longest wait of any one request to another stream.
That alone overlooked a stream that is refused promptly, again and again, while its shard serves
appends: a cold one, or any read. So requests that follow within 200 ms now count as one wait. It is
still a lower bound, and the targets and the 10 s are held against the first figure. What closed the gap
was a change to the server: [such appends no longer fail](sending-again.md#appends-without-a-producer).

**Untouched streams.** With no fault, the worst second's p99 is 1.02 to 1.08 times the quiet one, so
sampling does not explain 1.25. Three other things were found.
- A node that woke from a pause said that it was ready before it knew that it was sealed, with 20 s of
  requests to get through. All 31 appends over 185 ms in a run at 1.67 had gone through it. It is now
  not ready for half a second after a pause, and the first return of a zombie gives 1.05 to 1.10.
- A sealed node's shards counted towards the fair load, so the others looked idle and shards were moved
  among them in the middle of a failover. They no longer count.
- The clients stop themselves, by holding the lock on their history: for 13-117 ms when it outgrows
  131,072 entries, which is 2 s into `kill`, and for 24-159 ms as the run ends, with requests still
  being timed. Both were logged in 16 runs at `88f90c0`. All eight figures over 1.25
  are of a run's last phase, in runs where that second stop took 69 ms or more. With
  clients that were patched not to stop, the same server gave 1.08 in `zombie`, and 1.08 and 1.09 in
  `epoch-burst`. The history is now a linked list, and is gone through outside its lock.
  That was reviewed apart, and is `ab2ce2d`.

## The figures, before and after

The longest that any stream was unavailable, in seconds, on machines of eight cores.

| | `6dd4d64` to `410b359` | `4d7f861`, nine runs (`partition`: three) | `722a608`, as many |
|---|---|---|---|
| `kill` | 0.69 to **2.02** | 0.68 to 0.89 | 0.70 to 0.82 |
| `zombie` | 3.31 to **4.02** | 2.44 to 2.81 | 2.42 to 3.13 |
| `partition` | 3.26, 3.46, **4.96** | 2.08 to 2.16 | 2.14 to 2.18 |
| A move | 0.52 to 0.68 | 0.54 to 0.67 | 0.51 to 0.65 |
| Untouched streams in `zombie`, over their quiet p99 | 1.03 to 1.11, and **1.57** | 1.04 to 1.18 | 1.06 to 1.12, and **1.27** |

Most of the gain in the first two rows is that no append fails any more: the longest that a request waits is
what it was. The 1.27 was one second of 186 ms as the zombie came back, and has not been traced.

After the fingerprints in the database, and without huge pages:

| | `8a08d8e`, seven runs (`partition`: three) | `4027dfc`, nine (three) |
|---|---|---|
| `kill` | 0.72 to 0.86 | 0.69 to 1.14 |
| `zombie` | 2.45 to 2.56, and **4.08** | 2.44 to 2.62 |
| `partition` | 2.13 to 2.21 | 2.05, 2.09, 3.15 |
| A move | 0.55 to 0.64 | 0.51 to 0.69 |
| Untouched streams in `zombie`, over their quiet p99 | 1.06 to 1.23 | 1.07 to 1.16, and **1.36** |

In the runs of 4.08, 3.15 and 1.14 s no single request waited over 2.53, 2.08 and 0.85. An outage is counted until
a stream is next served, so these are probably a failed request and a pause before the next; that has not been
traced. Nor has the 1.36, which was again one second, of 197 ms, as the zombie came back.
