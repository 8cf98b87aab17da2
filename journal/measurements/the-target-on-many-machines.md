# The target on many machines

## The question

[An eighth of the target](an-eighth-of-the-target.md) fills the 16 cores that one machine can give the nodes, beside the store and the generator.
The target's own hardware has three times as many: 48 machines of 8 cores, so six for an eighth. One machine cannot say:

1. Whether an eighth holds on those six, for 20 minutes and with a kill.
2. Whether throughput then grows in proportion to the nodes, up to the target.
3. Whether that load survives a power loss, a pause of 20 s, a lost zone and a restart of all.

The first and the third need six nodes, three stores, a generator and a database. More are worth starting only if those hold.

They held. The second question needs the whole target, since what could stop it grows with the square of the nodes: links, and calls from each client to each owner.

## The machines

All are virtual, on shared hosts, with 8 cores and 32 GiB, in three zones without added delay. Their traffic passes through tunnels that take about a core of each
node's eight, and a front of the stand-in store takes a fifth of another. Nodes have the default settings and ask for tokens. **The hosts withheld up to half of some
machines' CPU, and which machines that was changed within minutes.** Each row is one run.

## An eighth, on six nodes

At `32ccb2a6`, in a release build, with three machines for the store and one for the generator. Seeding took 205 s.

For 100 s, delivery took 140 ms at the median and 201 at p99, where a bare PUT's p99 was 156. The nodes used 16.4 of their 48 cores. **So the earlier failure on 16 cores
was a plain lack of CPU.** The bill was $12,200 a month, of which 7,000 GETs a second were $7,300.

| Fault, under that load | Longest delivery | |
|---|---|---|
| A node loses power | 3.3 s | It was sealed after 1.3 s, and its shards were served after 2.1. The rest is its own clients' wait for a silent connection. |
| A node pauses for 20 s | 4.1 s | |
| A zone is cut off for 30 s | 6.6 s | |
| All lose power, and start 3 s later | 9.6 s, until the run ended | |

Each node that came back cost waits of 1 to 3 s more, as shards moved to it. Once, without a fault, one node's calls to one other waited 3.3 s. That was not traced.

The run ended 10 s after the last fault, when an append got `EpochStartsLate`. The generator had sent a producer's second append of a new epoch before the first was answered, and
the protocol refuses one that overtakes. The Rust producer sends it again, but the generator took it for a wrong answer. It now sends that first append alone, so the refusal would prove a loss.

## The whole, on 48 nodes

At about `878af4cc`, in a release build, with 16 machines for the store and 12 generators. Two billion streams took 510 s to create.

| Load | Appends; replays a second | Delivery p50; p99 | Nodes' cores | |
|---|---|---|---|---|
| All, with replays rising over 30 s | Fell to a fifth | 8 s; 40 s | 200, then 130 | [Collapsed](#a-sixteenth-of-the-store) |
| Half, `--linger 10ms`, replays rising over 90 s | 999,000; 15,000 | 172 ms; 1.3 s | 122 | For 80 s before, p99 was 300 to 480 ms. Then a generator was starved, and woke over 100 ms late. |
| All, `--linger 20ms`, replays rising over 112 s | 1,982,000; 30,200 | 263 ms; 9.7 s | 186 | The longest wait was 79 s. Every answer was right. |

**Throughput grows nearly in proportion, and p99 does not hold.** An append with its share of all other work took 65 µs on six nodes, and 94 on 48.

- **A listing asks every run of every shard.** So its cost grows with the streams, and the cost of all listings with their square. Planning them took 2% of a node's CPU at an eighth, and 5% at half of the rates.
- **Calls get smaller.** Each of 48 generator threads calls each of 48 owners. With 5 ms of linger a call has four items.
- **The seeding was recent.** Shards had just been split, and merges took a quarter of the CPU.
- **Three or four starved machines set the p99.** A node that is 98% busy beside a median of 26% [gives up shards](../decisions/slow-nodes.md) within 6 to 20 s. But it takes weight back as soon as it is
  no busier than its peers, and is then overloaded again. In three minutes there were 223 handoffs, each of which holds its streams for a second or more.

The bill of the last row was $76,000 a month in requests and $11,300 between zones, against a target of $36,000. All 48 nodes wrote, since the seeding's backlog had raised their number for an hour.
Their 3,050 PUTs a second are $40,000, and 33,000 GETs are $34,000.

### A sixteenth of the store

In the first row all caches were cold, and the nodes made 160,000 GETs a second. One of the store's machines had lost 45% of its CPU to its host, and its tunnel began to drop packets.
So a sixteenth of the keys timed out for every node. The store was the limit, but the cluster made it worse: 26 healthy nodes were sealed as stalled within 25 s, and their recoveries needed the same keys.
It was whole again within 35 s of the load's end. [Such seals are now rare](../decisions/slow-partition.md).

That run also settles [the streams that were not found](an-eighth-of-the-target.md#the-runs). Three tails got `NotFound`, and they were 64, 70 and 74 s behind streams with a TTL of 60 s.

## After the fixes

Three questions were left for the same machines: what [gathering runs](../decisions/gathering-runs.md) does to p99 and to the GETs, whether an eighth lasts 20 minutes, and whether the whole survives the four faults.

These were other machines, and slower: the same generator took 4 to 5 cores for an eighth, where it had taken 3.3. So they do not show what the fixes cost in latency.

### The whole, again

At `bd2d0362`, with 24 machines of 6 cores for the store. Five nodes and seven of the store's machines had lost 20 to 41% of their CPU to their hosts.

**At the full rates it fell behind, and the generators gave up after two minutes.** One node was sealed, as silent, and none as stalled. As slow nodes gave up weight, the 690 shards were split into about 1,100,
and rewriting the halves took yet more CPU.

Half of the rates, with `--linger 20ms`, then ran for 460 s through all four faults. Every answer was right, and so was the sample that was read back. Only the nodes that were hurt were sealed.

| A million appends and 15,000 replays a second | Delivery p99 in the worst 10 s | Longest delivery |
|---|---|---|
| Before any fault, with a median of 195 ms | 1.4 s | 18 s |
| A node loses power | 1.8 s | 12 s |
| A node pauses for 20 s, and comes back | 3.6 s | 23 s |
| A zone of 16 nodes is cut off for 30 s, and comes back | 6.4 s | 18 s |
| All lose power, and start 3 s later | 30 s | 46 s |

After the last, throughput was back within 20 s of the start, and p99 within a minute. A replay and its share of the listings took 0.9 GETs over that whole run.

### An eighth, again

| Run | Commit | What happened |
|---|---|---|
| 2 | Just before the last fixes of overload | We stopped it after 270 s, since its one generator's machine was nearly full and added 40 ms. Four nodes in turn were 100% busy beside peers at 40%, and p99 was between 0.4 and 14 s. |
| 3 | `bd2d0362`, with two generators | For four minutes, p99 was 236 to 305 ms. Then a second machine of the six turned slow, and **after 420 s the generator gave up** on a call that had failed for two minutes. |
| 4 | `bd2d0362`, with the most starved machine replaced | **It lasted 20 minutes, with every answer right.** Delivery took 157 ms at the median, and 956 at p99: from 206 ms to 12 s in each half minute. A kill cost 4.4 s. |

In run 3, that node gave up ten of its thirteen shards within 21 s, and stayed 95% busy with its clients. They had its address, so they came straight back when it dismissed them, and live reads stay in any case.
Its links then refused calls. **A slow node sheds its shards, but not clients that use no load balancer.** In run 2, a third slow node could not give up shards for 45 s, since two had done so already.

In run 4, memory levelled off at 6.0 GiB, and the runs stayed between 1,500 and 1,900. Four nodes gave up shards at one time or another, which explains most of the bad lines. The killed node had been behind for 15 s, and its shards were served
1.1 s after its seal. The load began on three writers, which cost waits of up to 49 s in the warm-up. We blame the hosts for the slow nodes, since they withheld 13 to 48% of the CPU time that the nodes' machines asked for,
but did not match each spell to that. Run 1 had no such spell in its measured time, so a cause in the later code is not ruled out.

Gathering runs and the larger cache together cut the GETs from 7,000 a second to 2,300, and the bill from $12,200 to $7,700. The first run's were still falling when it ended, and had reached 2,300 too after another four minutes,
once most histories were cached. The later runs got there within three minutes of a start with empty caches.

## An eighth, after the new door

The eighth has not run since the door, the rule for writers, relief and the links were rewritten. Does it now last 20 minutes with a kill, at a p99 of 250 ms?
Its six nodes have 48 cores, which one machine cannot give. The cluster is those six, five machines for the store, two generators and a database.

At `d9c80115`, in a release build, with default flags and without tokens. The store's machines had six cores. It is one run, with `--workers 5 --warm-up 90s --duration 20m`.
**It lasted, and no answer was wrong. The p99 of 250 ms is missed,** so the whole target was not run.

| | `bd2d0362` | `d9c80115` |
|---|---|---|
| Delivery p50; p99 | 157; 956 ms | 149; **1,060 ms** |
| The p99 of the generator that was never starved | | **508 ms** |
| Half minutes with a p99 of 250 ms or less, of 40; the best; the worst | Not counted; 206 ms; 12 s | 14; 195 ms; 2.1 s |
| The longest delivery after a kill of one node | 4.4 s | 3.2 s, and 5.1 as it came back |
| Nodes' cores; a month, with the traffic between zones | 18; $8,900 | 15.6; $8,600 |

Seeding took 260 s. Only the killed node was sealed. This time each machine's counters were sampled, and **each half minute with a p99 of 800 ms or more, but for the kill's two, had a machine that had lost 3 or more of its 8 cores.**

| Minutes | The starved machine | What followed |
|---|---|---|
| 6 to 7, and 13 | A node, which lost 3.2 to 4.3 cores | It was 97% busy beside peers at 22%. It waived weight after 7 s, and its paced moves took 20 s more. Deliveries took up to 4.6 and 10.7 s. |
| 13 to 19 | Another node, which lost about 3 | A p99 of 330 to 490 ms, once it had given up shards |
| From 15 on | One of the two generators, which lost up to 4.9 | Its own p99 was over 2 s, and its replays took 30 s. In three such half minutes the other's p99 was 214 to 338 ms. |

**What stands in the way** is that six writers have no standby, so a starved one keeps some shards and all of its clients. It also takes its weight back in steps, and each step moves shards.
The 70 releases closed their shards for 0.95 s at the median and 2.6 s at most. A batch waits for its slowest item, so one closed shard delays every batch to its owner.

The load began three minutes after the seeding, and the writers had fallen to three by then. Their return cost deliveries of up to 24 s in the first minute of the warm-up.
