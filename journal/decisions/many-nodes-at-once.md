# Many nodes at once

**Status:** in use in part. Nodes still share the recoveries. [A restart of all](a-restart-of-all.md) replaced the rules for a restart.

## The problem

These were measured on 80 separate machines, at the target load with 40 million streams.

| Fault | Longest outage | What the logs showed |
|---|---|---|
| 27 nodes cut off | 19.6 s | The recoveries took until 5.5 s. Stragglers followed, and shards were moved between overloaded nodes. |
| All 80 lose power and start again | 53 s | One node ran 15 recoveries and another 12. Five healthy nodes were sealed. |
| The database paused for 45 s | 5 s, afterwards | Every node compacted at once, at about 1 GB/s in all. |

`freshet-lab chaos many-nodes` showed the same concentration with 80 nodes on one machine. After a restart one node ran 35 of
the recoveries. When a zone fell silent, two ran 19 of the 27: whoever made a seal recovered that node, and the three oldest
nodes make nearly all seals.

## What changed

**A node begins its share of the recoveries.** The declaration that the quarantine already needs is the claim. The sealer
still goes first, so a single failover is as it was, but it takes two of many and not eight. The others take turns of 300 ms
by lot. A helper joins a slow recovery after 1.5 s as before, but up to three times later when many are running, since the
store is then the likely cause and a helper doubles its load.

**The first nodes of a restart leave room.** They count on two thirds of the former owners, less one. Each takes its share
among that many of the logs and shards, and fails `/ready` until that many are beating, or a load balancer would give it every
client. The number falls to one in 5 s, slowly at first. For up to four nodes it is one from the start.

| Option | Why not |
|---|---|
| Assign nothing until joins stop, as Kafka's `group.initial.rebalance.delay.ms` does | Every restart pays the delay, a single node's too. |
| A fixed number of shards for each node at a time | Shards never merge, so a cluster that has shrunk has hundreds on each node, and would wait for many rounds. |
| Keep the expected size in the map | The map has no clock, and a stale size would hold shards back for ever. |

These were set aside by reasoning. The price of the one chosen is that a lone survivor of a large cluster serves everything
only after about 6 s.

**The steward places a mass failure's shards,** in one pass. Recoveries that run side by side would each choose the same
lightest heirs. Up to four failures are still placed by whoever recovers them, which saves a beat. A node that has just become
one of the three oldest surveys at once. It used to wait out its old interval, of up to 2.3 s among 80.

**Moves and splits for balance wait** during a recovery and for a second after, and while either node reports that it is
behind. Pins and drains do not wait, and nothing waits for over 20 s, since a node may be behind *because* of its shards.

**Each shard's compaction begins at a random point** of the time that the last checkpoint's batches had waited: 5 s as a
rule, and up to a minute after an outage. It replaces one delay for the whole node, of at most 5 s, which was skipped if any
compaction was running. A limit on bytes a second, as RocksDB has, would need a rate that suits both an idle node and a bulk load.

**Three causes of stragglers.** On 18 nodes that were starved of CPU, some adoptions took 5 to 12 s.

- Their filters were fetched as cold loads, behind those of the shards that had come before. They are now in the class of
  recoveries. That is shown by a test; how much of those seconds it explains was not measured.
- A read that had queued on its own node for 5 s was given up at its first failure. Patience now begins with that failure.
- A relay that looks for its calls in a finished log also read the 32 fences. With 53 relays and 27 logs that is up to 46,000
  GETs. It now reads them only if a batch is missing. This was found by reading, and matters only for appends without a producer.

## Figures

    RUST_LOG=peak=info cargo run --profile sim -p freshet-sim -- --suite mass --seed 0     # even: a zone; odd: a restart

The simulation has 30 machines at 43% of their CPU, and 1,200 requests a second. Its logs are short and little is cold, so
it shows who does the work, and not how long real data takes. These are seeds 0 to 7.

| | Before | After |
|---|---|---|
| A third paused: requests that took over 2 s | 893 to 1,036 | 587 to 796 |
| The last of them arrived after, s | 2.2 to 2.8 | 1.0 to 2.1 |
| All restarted over 4 s: requests that took over 2 s | 1,422 to 2,145 | 602 to 1,111 |
| The last of them arrived after, s | 1.9 to 4.2 | 0.9 to 2.4 |

Real nodes could be run only on a machine that had three times as much to do as it had cores, so their times are not a
comparison. With `many-nodes --nodes 20 --idle-streams-per-node 100000 --clients impatient`, one run each:

| | Before | After |
|---|---|---|
| `restart-all`: back after, s; the most recoveries on one node | 16.1; 7 | 9.9; 5 |
| The most shards on one node, where 15 is fair | 20 | **33** |
| `zone-lost`: unavailable while it was away, s; after its return | 9.3; 38.7 | **10.1**; 5.0 |

The second row is worse because recoveries that are spread out end sooner, before the last third of the nodes has joined. One
overloaded recoverer had been a brake by accident. `database-away` missed P4's limit both before and after on that machine,
and its busiest second of runs was not lower (7.6 and 10.7 MB), so only a test on the paused clock shows the pacing.

With all 80 nodes on 24 cores, `--idle-streams-per-node 100000` and impatient clients:

| | Before, one run | After |
|---|---|---|
| `restart-all`: back after, s | 7.6 | **13.9** beside other work, **9.8** on a quiet machine |
| The most recoveries, and the most shards, on one node | 35; 43 | 8; 22 |
| `zone-lost`: the most recoveries on one node | 10 | 2 |
| Unavailable, s | Overloaded before the fault | 7.2 |

So the work is spread better, but **the restart was slower there.** In the slower run every shard had been adopted within 5 s of
the first seal, and the rest was the clients' backlog. Why that took longer is not known. Nodes that share cores lose little by
concentrated work, so only separate machines can show whether the rules pay.

## On separate machines, it got worse

80 nodes of 2 cores at `f275ca3`, without LTO, with 40 million streams. Ten generators shared this load:

```sh
freshet-lab bench steady --urls ... --rate 250000 --tailers 300000 --streams 2000000 --zipf 0.6 --sizes mixed --duration 380s
```

27 nodes were cut off for 20 s. Later all 80 lost power, and were started again. One run each:

| | Target | Before, `impatient` | `--clients impatient` | `--clients mix` |
|---|---|---|---|---|
| The cut: longest unavailable | 10 s | 19.6 s | **31.9 s** | **31.1 s** |
| Healthy nodes sealed when it healed | 0 | | **6** | **5** |
| The restart: longest unavailable | 15 s | 53 s | **266 s**, until the load ended | **110 s** |
| Healthy nodes sealed after it | 0 | 5 | **23** | **8** |
| Records that stock producers dropped on a refusal | | | | 1.9 million |
| Acknowledged records that were lost or wrong, of 96 million | 0 | 0 | 0 | 0 |

The machines were 89 to 94% busy before any fault: the host withheld a fifth, the network's tunnel took a third, and the node
0.6 of a core. The stand-in store's accept queue overflowed in the restarts. The old build did not run beside this one, so **we
cannot tell how much is a regression.** The next run needs larger machines, and both builds.

- **The heal seals healthy nodes as `Isolated`,** about a second after it, each by a different sealer. A node's count of its peers'
  silence outlives its epoch (`relay/peers/`). So we believe that the 27 rejoin with complaints that are 20 s old, until their probes
  have reconnected, and that whoever gets the most of them is blamed. Pausing nodes, as `many-nodes` does, cannot show this, since
  a paused node counts no silence.
- **The failover itself was quick.** All 27 were sealed within 2.4 s and recovered within 5.1 s, and their shards were adopted
  within 11 s. The 53 that were left had no processor time for the backlog.
- **After the restart, adoptions starved.** No node had over 7 recoveries, but the median one took 13 and 23 s. Calls to the
  database timed out while it was a third busy, and the seals that followed prolonged the outage.

## With writers and standbys

The same load and faults ran twice more, on machines of 4 cores that had time to spare, with [nine or ten writers](writers.md) and
`--clients mix`. Each power loss was made silent by dropping the machine's packets. One run each:

| Longest unavailable | Target | `908b7f6`, with LTO | `fd92cb3`, without |
|---|---|---|---|
| A writer loses power | | 7.3 s | 5.1 s |
| A zone of 27 is cut off | 10 s | **15.2 s** | 9.8 s |
| All 80 lose power; counted from their start | 15 s | **54 s** | **19 s** |
| Healthy nodes sealed | 0 | **4**, after the restart | 0 |
| Records that stock producers dropped on a refusal | | 1.2 million | 14,294 |
| Acknowledged records that were lost or wrong, of 49 million | 0 | 0 | 0 |

**What starved the adoptions was a prefetch.** A call that waits for its shard fetches its stream's head meanwhile. Each change of a
node's shards dispatched all waiting calls again, and each began that lookup again, in a task that nothing bounded or cancelled.
A profile showed both request threads doing nothing else, 15 s after the last client had left. Our guesses had been the machines, the
database and the store. The simulation could not show it, since a lookup costs no time there. A call now prefetches once, and 2,048 at most
are in flight.

Two smaller causes were mended with it. The balancer began to gather a failover's shards a second later, in the midst of a backlog that
waits in clients, where no owner reports it. It now waits 15 s. And after a restart the oldest members were dead standbys, to which
nobody had a link, so they were sealed only after 5 s.

What is left of the restart is its backlog. All logs were recovered 4 s after the start, and three quarters of the shards adopted after 5.
Twenty writers then took until 20 s to work off the appends of the outage, at up to 615,000 a second.

## The backlog after an outage

The samples and logs of that run at `fd92cb3`, and of the [rebuild](rebuild.md#at-full-size) after it, pointed to five causes.

| What they showed | Cause | Now |
|---|---|---|
| The Rust clients' backlog came back 5 to 9 s after the others'. | The outage had emptied their retry budget, which then allowed ten calls a second. | Only a retry after a refusal draws on it. |
| After the loss of a zone, only their streams waited for over 6 s. | A call whose owner was silent tried any other node, and a third of those cost it 2 s more. | It tries a node that has just answered, and queued streams follow a change of owner. |
| The last quarter of the shards was adopted 3 to 7 s late, by nodes that were loading 10,000 streams a second. | Each load was a task, and an adoption's every step waited behind them all. | Loads have [an executor of their own](noisy-neighbours.md#thousands-of-tasks). |
| Twenty writers used 1.5 to 1.9 cores for 12 s, and sixty standbys 0.6. | A backlog clears only as fast as its writers have capacity to spare. | A failover spreads shards over four times the writers, not twice. |
| After the rebuild, 80 nodes took 5 s to join, and six took all the shards. | PostgreSQL compiled our functions with LLVM at each call, since it takes new tables for large ones. And a backup coordinator that joined late took the first three owners for all that there had been. | The functions turn JIT off. The former writers are counted with the free shards too. |

One machine of 8 cores cannot show the fourth, since its nodes share their cores. With
`many-nodes --nodes 24 --idle-streams-per-node 100000`, the longest that a stream was unavailable, in seconds:

| | `782f011`, one run | Now, the worst of three |
|---|---|---|
| `restart-all`, with its 2 s of downtime: batching; impatient; stock | 6.9; 7.2; 7.9 | 6.1; 6.9; 7.7 |
| `zone-lost` | 4.8; 3.2; 3.1 | 3.4; 3.3; 3.4 |

A stock client backs off for up to 5 s after a broken connection, which no server can shorten. These runs are too light to show what 80 machines gain.

## On 80 machines again

`ac2c1b5f`, without LTO, has all of those changes. It ran once, with the same sizes of machine, the same faults, and
`--clients mix --warm-up 40s --duration 250s`. The hosts withheld 11% of the nodes' time, where they had withheld 4% from `fd92cb3`.
They withheld 57% from one standby, and up to 28% from a generator. No generator is left out.

| Longest unavailable, s | batching | impatient | stock | Target | The worst at `fd92cb3` |
|---|---|---|---|---|---|
| In the 78 s before any fault | 7.6 | **10.8** | 6.4 | P4's 10 | 4.1, in 21 s |
| A writer loses power | 4.5 | 4.1 | 4.6 | | 5.1 |
| Its shards are gathered again, from 16 s after the failover | 7.3 | 4.4 | 4.5 | | In the row above |
| A zone of 27 is cut off | 7.1 | 8.0 | 6.4 | 10 | 9.8 |
| Its shards are gathered again | 6.1 | 4.4 | 4.1 | 10 | 7.7 |
| All 80 lose power | 27.0 | 26.7 | 28.5 | | 26.8 |
| The same, counted from their start 8.5 s later | **19** | **18** | **20** | 15 | **19** |

No healthy node was sealed, and all 72,705,633 records were read back right. Stock producers dropped 36,160 records on a refusal, all in the
restart. At `fd92cb3` they had dropped 14,294.

**The zone is within its target, and the restart is no faster.** From the nodes' start, all logs were recovered within 3 s, and the shards
adopted between 4 and 7 s, by 36 writers. So adoptions no longer straggle, and the backlog had nearly twice the writers. It still took until
20 s, at up to 744,000 appends a second. We had expected more writers to shorten it, and do not know what limited it: no profile was taken.
After 11 s the coordinator took the backlog for demand, and raised the number of writers from 9 to 25. It moved shards from 14 s on, before the
backlog had cleared, and made 157 splits within the minute. There were still 25 writers when the load ended.

**The waits before any fault** differed by generator, from 1.2 s on two to 10.8 s on one. The hosts may be their cause, but that is not shown.
The 7.3 s of a planned move was seen by all ten generators, within 0.5 s, so it is not one slow generator's.

## Eight nodes at 65% of their CPU

Eight machines of 8 cores, in three zones, took the whole target load with 40 million streams, at `ac2c1b5f` without LTO. All eight were writers.

    freshet serve --threads 5 --zone ZONE ...
    freshet-lab bench steady --urls ... --rate 250000 --tailers 300000 --streams 2000000 --zipf 0.6 --sizes mixed \
      --clients mix --warm-up 40s --duration 440s

That came a little short of 65%. Before the faults a node used 3.0 cores on average, which is 61% of its five threads, and the machines were 61% busy
with the network's tunnel. Their processors differed: the nodes used from 2.1 to 3.9 cores. The hosts withheld 2%.

One fault began every 45 s: a silent power loss for 15 s, a pause of 20 s, and a cut of 15 s from all other machines. The three ran three times
in one load, and hit every node, the oldest in the second power loss.

| Longest unavailable, s: batching; impatient; stock. The target is 5 | First | Second | Third |
|---|---|---|---|
| Power loss | **7.0; 7.7**; 4.9 | 4.2; 3.9; 3.8 | 4.3; 4.1; 4.0 |
| Pause | **5.6**; 4.6; 4.4 | **7.5; 7.4**; 4.9 | 4.1; 4.7; 4.0 |
| Cut | **5.2**; 4.6; **5.3** | **5.3**; 4.5; 3.9 | **5.9; 5.1; 5.1** |

**Six of the nine faults miss the target.** No healthy node was sealed, no stock record was dropped, and all 120,024,157 records were read back right.
Before the faults no stream was unavailable for over 0.6 s, and after a node's return none for over 3.0 s.

- The failover is not what varies. Each node was sealed 2 s after its fault, and its shards were adopted 3 to 4 s after it. The rest, up to 4 s,
  came after the adoption, while the survivors loaded streams and worked off the backlog.
- From the first fault on, impatient clients were refused 4 to 15 times a second even between the faults. Before it they never were. We do not know why.
- The read-back was answered 503 78,130 times, and succeeded on its retries.

## Open

- A node counts as behind by its threads, its log and its cold loads. Clients that queue in admission do not count yet.
- A restart of all 80 takes 20 s, not 15, and a fault among eight busy nodes up to 7.7 s, not 5. Both need a profile of the backlog.
