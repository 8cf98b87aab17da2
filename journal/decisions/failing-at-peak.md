# Making the cluster fail at peak, on one machine

**Status:** in use.

**Problem.** On separate machines, `5d8d5eb` turned a 15 s fault into minutes of outage, and sealed dozens of healthy
nodes. Every scenario in the lab passed. Their clusters were new, their nodes could borrow cores, their load was
light, and their clients never timed out. [docs/peak-load.md](../../docs/peak-load.md) describes what replaces each of these.

## How `5d8d5eb` fails

    git worktree add ../old 5d8d5eb && cargo build --release --manifest-path ../old/Cargo.toml
    taskset -c 0-11 freshet-lab chaos SCENARIO --server ../old/target/release/freshet

The lab was built without LTO. It had 12 cores of a virtual machine whose other 20 were saturated. Each row is one
run, and every run is here. Those marked * were made before the first two mistakes below were mended.

| Scenario | Nodes | Appends/s, and CPU | Healthy nodes sealed | Longest unavailable | Latency back after |
|---|---|---|---|---|---|
| `failure-at-peak --variant busy` * | 6 | 46,000; 66% | **2** | **6.3 s** | 5 s, 9 s, **not in 15** |
| The same | 6 | 43,700; 65% | **20** | **35 s** | 9 s, **not in 15, not in 15** |
| `--variant third-lost` * | 6 | 27,300; 54% | 0 | 2.6 s | 4 s |
| `--variant nearly-full` * | 6 | 76,900; 90% | **66** | **154 s, until the run gave up** | **Never** |
| `bursts` * | 3 | 14,100 of a capacity of 63,000 | 0 | **183 s, until the run gave up** | **12 s, never** |
| The same | 3 | 8,900 of 57,500 | 0 | **61 s** | 7 s, 7 s |
| `resize` * | 8 to 80 | 4,000 | 0 | 2.0 s | **13 s**, 0 s |

- **`busy`.** A node's return hurts as much as its loss. It is given ten or more shards within two seconds, all cold, and
  is sealed as `Isolated` or `Stalled` just afterwards. In the second run that spread to the others, and 15 of the
  20 seals came after the last new append, while retries went on and the streams were read back.
- **`third-lost`** passed, in its one run.
- **`nearly-full`** is the collapse that the separate machines showed. Four seconds after the kill the first survivor was
  sealed, and within twelve all five had been. Accepted appends fell to 94 a second, and then to none. Nothing could be read back.
- **`bursts`.** Under twice the capacity for a minute, 35% and 70% of it was accepted, and 70% and 55% of the requests
  got neither that nor a 429. Acceptances and refusals alike had a p99 of 3 s, which is the clients' timeout. In the first
  run the ordinary clients' retries alone then kept the nodes overloaded, at a quarter of their capacity.
- **`resize`.** p99 was 10 times the quiet one, both while growing and while shrinking.

No run gave a wrong answer.

## Decisions

**The benchmarks' load, and not the history checker.** A run at peak has five million appends, too many to keep
and judge afterwards. The load knows each right answer in advance. It has no racing writers; the other scenarios do.

**A burst's excess is not retried.** If it were, a minute at twice the capacity would leave a minute's work, and no
server could be back to normal in 10 s. The rate that reaches the server would also depend on what it refuses. So the
excess is a load of its own, whose arrivals are each tried once, beside ordinary clients that do retry.

**CPU is not capacity.** Three nodes used half of their CPU at under a quarter of the most that they could accept, partly since
the excess has no tailers. So `bursts` finds the capacity by trying. A node that is flooded can beat it for some seconds: 1.2 times, in one burst.

**Unavailability leaves out one attempt.** A client whose own node is paused waits for its timeout, whatever the
cluster does. Only one attempt is excused, and only if the balancer has ejected that node, so the figure is at most one
timeout (3 s for impatient clients, 30 s for stock ones) short of the clients' experience. Their longest wait is printed beside it.

**Seals are read from the nodes' logs.** The command log is cut short by snapshots, and its format changes between the
versions that are to be compared. If a hurt node's seal is not found the run fails, so a reworded message cannot pass for no seals.

## With the mix of clients, and backpressure

These runs had machines of eight cores to themselves, builds without LTO, and the log's lag limit as it was at `bddea2d`.
Each scenario was run three times. No run gave a wrong answer or sealed a healthy node.

| `freshet-lab chaos` | CPU when quiet | Longest unavailable, s | Latency back after, s | Passed |
|---|---|---|---|---|
| `failure-at-peak --variant third-lost` | 47, 53, 56% | 1.7, 1.7, 2.0 | 4, 4, 7 | 3 |
| `--variant busy` | 62, 66, 73% | Kill: 2.0 to 2.8. Pause: **5.3 to 6.9**. Cut: **4.9 to 7.0** | 6 to 9 in two runs; **12, 13 and not in 15** in one | **0** |
| `--variant nearly-full` | 84, 86, 89% | **19, 21, 36** | **Never in time.** Two runs had not been read back 45 s after their end. | **0** |
| `resize` | | 4.2, 4.7, 7.0 | p99 over quiet: **17, 20, 26** growing, and **2.2** shrinking. Two runs still grew after 60 s. | **0** |

**What was found and changed.**

- **Calibration** ended with a step that it never measured, and one rate took from 61 to 79% of the CPU in steps of 5 s, probably as
  compactions came and went. Asking for two good steps in a row still missed in two runs of five. It now starts at a quarter of the
  plan's rate and follows the mean of four steps, and a quiet phase that falls short is run again at a higher rate. No limit changed.
  None of the 18 runs since was short, and the highest was 8 points over.
- **Every new node was "behind" for 2 s,** which held back its shards. The time that it took to start had counted as a late tick.
- **Half of a node's share moves at once,** where a quarter did. Over the three returns of `busy`, latency was back after 9 to 13 s with
  a quarter (two runs), 9 to 13 with a third (one), and 5 to 9 with a half in 17 returns of 21. The whole share at once made streams
  unavailable for 4 to 5 s (one run). A node that was sealed also sits out 3 s of probation.
- **A cut that cost 10 s.** The node still had a link to one peer, so it never counted as cut off, and held its calls to their
  deadline. A node that hears that it is sealed, and cannot reach some peer, now counts as cut off too. The link escapes the lab's
  proxy, probably because it was dialled before the node had an epoch, by which the proxy knows its caller. That leak is still there.
- **The Rust client gives up a frozen node after 2.25 s,** and not 4. Resending when the map moves would be a second mechanism, and no sooner.
- **Held calls go on oldest first.** They went in the order of a hash table. The gain is within the noise between runs.
- **One stream was unavailable for 18 s in a pause,** until the node resumed. By reading, requests in the generator could take turns at
  waiting out a connection attempt to a node that had been given up. They now fail at once, and it has not been seen since.

**What still misses.**

- In `busy`, a silent node is sealed after 1.8 s, and its shards are adopted after 2.4 to 3.4 s. Then the three survivors work off
  the backlog at 95% of their CPU for 2 to 3 s. That profile is flat; the largest part, about a tenth, is the search of directory
  blocks for cold heads. Four seconds needs an earlier seal, or heads that are loaded while the log is recovered.
- In `nearly-full` the survivors have about as much capacity as there is load. Once waits pass 3 s, impatient clients cancel and
  retry, tens of thousands of appends overtake their predecessors, and the backlog grows. Five earlier runs, with none or only some of the changes above, gave
  14 to 19 s, so these may have made it worse. Whether the Rust client now hangs up on nodes that are only overloaded was not checked.
- `resize` puts 80 nodes on eight cores, where the generator itself ran 70 to 160 ms late. It was not run on a larger machine.

## Mistakes

- The appends in flight when a fault began counted towards the calm phase before it. At the small size that made the quiet
  p99 815 ms, against about 150. A calm phase's last second is now left out.
- The short burst was charged with the next burst's refusals. With that mended, `5d8d5eb` queues it and refuses nothing.
- Calibration took starved nodes for idle ones, and on a saturated machine raised the rate sevenfold. It no longer raises
  a rate that is not being acknowledged.
- A second run with the same `--logs` counted the first one's seals. The 20 above were counted from that run's own lines.
