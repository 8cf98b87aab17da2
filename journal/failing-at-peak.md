# Making the cluster fail at peak, on one machine

**Problem.** On separate machines, `5d8d5eb` turned a 15 s fault into minutes of outage, and sealed dozens of healthy
nodes. Every scenario in the lab passed. Their clusters were new, their nodes could borrow cores, their load was
light, and their clients never timed out. [docs/peak-load.md](../docs/peak-load.md) describes what replaces each of these.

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

## Mistakes

- The appends in flight when a fault began counted towards the calm phase before it. At the small size that made the quiet
  p99 815 ms, against about 150. A calm phase's last second is now left out.
- The short burst was charged with the next burst's refusals. With that mended, `5d8d5eb` queues it and refuses nothing.
- Calibration took starved nodes for idle ones, and on a saturated machine raised the rate sevenfold. It no longer raises
  a rate that is not being acknowledged.
- A second run with the same `--logs` counted the first one's seals. The 20 above were counted from that run's own lines.
