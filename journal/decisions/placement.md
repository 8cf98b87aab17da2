# Where shards go, and when they split

**Status:** in use.

**Problem.** Load is uneven and changes, and a move makes its streams wait for half a second. The
policy is a pure function of the map and the heartbeats (`core/cluster/placement.rs`), and commands
name their heirs, so releases with different policies still agree on the map.

| Choice | Why |
|---|---|
| A shard weighs its requests a second, averaged over 15 s, plus 10,000 for each fair share of the hashes. | By requests alone, an idle cluster would have no reason to spread, and a trickle would move shards about. By range alone, a hot stream's node would get no relief. |
| A shard splits when it weighs more than a ninth of a node's fair load, or its runs pass 8 GiB. | With 9 to 18 on a node, one shard is a step well inside the tolerance, and a dead node's load goes to many heirs. A split copies nothing and closes nothing. |
| Splitting stops at 1/128 of a node's fair range. | It cannot divide one hot stream. That stream stays, and its neighbours leave. |
| Shards move only while a node is 20% from its fair load, and only if the heir ends up clearly below where the source was. | So that placement comes to rest. Splits go first, and nothing is ordered while a shard's load is unmeasured. |
| A failing node's load is left out of the fair load until its heirs are named. | Otherwise the rest look idle: see `failover-time.md`. |
| Heirs are the lightest of 32 nodes drawn by lot, or of two for each shard. | When many nodes die at once, all choices would fall on the same few: see `a-thousand-nodes.md`. |

Consistent hashing would need no steward, but knows nothing of load. It was not built, and none of
these numbers has been tuned against another.

**Measured,** in five runs of `chaos kill` on four nodes. The largest owner had 27 or 28% of the
hashes. In the two runs whose logs were read, the dead node's 18 and 19 shards went to all three
survivors, five to eight each, and a restarted node had 15 shards within 0.7 s of joining.

**An operator's move** was at first an order like the steward's, who saw only imbalance and sent shards
back at once, as it still does in `epoch-burst`. Now the operator *pins* the shard in the map, and the
steward orders the move and balances with the rest. Sparing a shard for some minutes after any move would
have needed no command, but would only put the surprise off, and slow the steward's own corrections. A
pin names a node epoch and ends with it, so recovery need not know of pins. The price is that a restart
forgets them.

**What it does badly.** A shard for which no heir was fit waits for the steward, who may be the node
that is stuck.

## Moving gradually

A node that joined got all of its shards at once, each closed before the node had read anything. Now:

- A shard with traffic is released only when its new owner reports that it is ready, or after 2 s. Getting ready
  includes reading whole directories, a few megabytes to a GET, so that active streams need no GETs of their own.
- A shard's measured load moves with it. The requests that had piled up made it look hot, and in the logs of a failover shards
  were released a second after they had been adopted.
- Only part of the traffic is on the move at once. Nodes that are stopped together hand over in turn, over up to 16 s.

A move still closes its shard for three round trips to the store, so pacing spreads the delayed requests and does not make them fewer.
These are from `chaos failure-at-peak --variant busy` on four nodes, in the 15 s after a killed node returned, and from
`chaos resize --idle-streams-per-node 500000`. All ran on machines of eight cores, which is too few for 80 nodes, and other changes came between the rows.

| On the move at once | After the return: p99, ms; longest unavailable, s | `resize`, growing: p99 over quiet |
|---|---|---|
| 1/32 of the cluster's traffic | 283; 0.8 (one run), and still moving 20 s later | 2.1, and not done within 60 s |
| 1/16 | 287 to 1,245; 0.8 to 10.8 (eight runs) | 3.8, done in 37 s |
| Half of a node's share | 449 to 1,696; 1.1 to 4.7 (eight runs) | |
| A quarter of a node's share, or 1/24 | 276 to 313; 0.7 to 0.9 (three runs; a fourth was still overloaded) | Not run |

Since nodes push back instead of refusing, **half of a node's share, or 1/24,** [does better](failing-at-peak.md#with-the-mix-of-clients-and-backpressure).
`resize` misses its target of 1.5, shrinking too (2.1). The next step is a shorter move: upload the last checkpoint while
the log is flushed, and send the hot heads over the peer link.

### What is left of `resize`

Most of a later 28 was the lab's own: it asked all 80 nodes for their lists of shards until they agreed. It now asks one first.
On 8 cores, `chaos resize --idle-streams-per-node 300000` then gave 2.6 to 4.8 while growing, and 2.4 to 2.7 while shrinking, in five runs.

| A shard is closed for, ms | Median | p90 |
|---|---|---|
| The flush of the WAL | 85 | 135 |
| The last checkpoint and its commit | 135 | 170 |
| The new owner's reading of the map and the manifests | 15 | 70 |
| Its marker, and then its look for a later claim | 200 | 270 |
| In all | 440 | 545 |

- **Shrinking cannot meet 1.5 with moves this long.** Nine tenths of the traffic moves within the 16 s of a drain. A request is late if over
  150 ms of the move are left, which makes 1.6% of all. Uploading the checkpoint during the flush would leave 1.1%, so it was not built.
- **Growing is short of CPU there.** The machine is 88% busy, starting 72 processes gives three seconds of 400 to 1,350 ms, and 80 nodes
  at rest already have up to 1.3 times the quiet p99.
- **Fetching directories again at the adoption did not help,** in case compactions had replaced them: 3.7 and 4.4, against 4.8 and 2.7 in the
  run after it. Only 1.5% of the loads had needed a GET.
