# A slow partition of the store

**Status:** in use.

## The problem

On 48 nodes under the target's load, one of the stand-in store's sixteen machines was overloaded. Requests for a sixteenth of the keys took seconds or timed out, for every node alike.
Within 25 s, 26 healthy nodes were sealed as `Stalled`. Their recoveries needed the same keys, so a slow cluster became an outage of minutes.

A node was sealed once its WAL had been stuck for 6 s, if no other WAL lagged or one observer's few probes had been prompt. Fifteen probes in sixteen were.

## The options

| Option | Verdict |
|---|---|
| Blame the store if most writers have lagged lately | Not built. The run's log of slow requests, which is a sample, shows at most 17 of 48 writers lagging in any 12 s. That is about a zone's worth, and a zone that is cut off must be sealed. |
| Seal no more while earlier recoveries hang | Not built. The first five seals came within 0.6 s, before any recovery could count as hung. |
| Read the stuck WAL's own keys first | Chosen. It tests what a recovery needs, and does not depend on how many nodes are in trouble. |

## What there is now

`node/src/control/stuck_wal_probe.rs`. Once a WAL has waited for 3.6 s, the two oldest healthy nodes read the first byte of up to 160 of its keys around its durable prefix.
Only a node that has had prompt answers for all but one of them seals for a stuck WAL. On a healthy store that is known before the 6 s are over. A healthy cluster makes none of these requests.

The test showed three more ways to be sealed:

- **Just after the partition had healed.** Two writers that had been stuck for over 45 s were sealed 3 s later. The keys must now have answered for half of the time by which the seal is overdue, up to 6 s.
  That was not enough: in 4 runs of 24, a writer that had only just got stuck was sealed. So answers also count for nothing until 10 s after a failed round.
  That left 1 run of 62, in which the sealer had begun to probe only after the healing. A node does not probe while its own WAL lags, so it also waits for 4.8 s after that.
- **For a few requests that hung in a row.** A stuck writer sends little but probes, and in 1 run of 24 it got no answer for 1.2 s. While any WAL lags although its node gets answers,
  a silence must now last 3 s. A node that is really cut off at such a time is sealed 1.8 s later.
- **For unanswered requests, with no lag.** This was seen once, and not traced. Every probe of reads used the key `probes/0`, so if that key was slow, a writer that read nothing else seemed cut off. The key now changes.

## Measured

    cargo test -p freshet-node --test cluster slow_partition

Twelve writers and two standbys on the simulated clock, with 200 appends of 8 kB a second, a fault of 60 s, and eight seeds for each cell. The new rule here lacks the waits of 10, 4.8 and 3 s, and the changing key. These eight seeds were too few to show the need for them.

| The fault | Old rule | New rule |
|---|---|---|
| A sixteenth of the keys hang | 20 seals, in 7 runs | None |
| They take 0 to 15 s | 6 seals, in 3 runs | None |
| The WAL's PUTs of four nodes hang: their lag at the first seal | 8.0 to 8.7 s | 7.0 to 8.7 s |

With either rule, no append took over a second from 4 s after the healing on.

The first test had records of one byte, and nobody was sealed in its 40 s. Seals came with larger records, without carry, or with a fault of 120 s.

## An independent check

Four real writers of `bd2d0362` took a few hundred small appends a second. Each fault ran once with one bucket, and once with three log buckets. All 136,480 acknowledged records were read back.

| Fault | Sealed | Longest wait |
|---|---|---|
| A sixteenth of the keys hang for 40 s | Nobody | 5.2; 2.4 s |
| A sixteenth answer 503 for 30 s | Nobody | 3.2; 2.2 s |
| An eighth hang for 7 s in every 10 | Nobody | 1.5; 0.5 s |
| Half of them hang for 25 s | Nobody; one healthy node | 24; 26 s |
| The PUTs of the oldest node's WAL hang | That node | 6.3; 6.6 s |
| One node is cut from the store | That node | 1.8; 1.8 s |
| A node is killed while a sixteenth hang, 20 s before they heal | That node | 25; 27 s |

So a failover waits for the partition to heal.

## Bug 294

A healthy node was still sealed now and then, and a failover waits for the partition. [Its entry](../bugs/bug-294-slow-keys.md) has both.

## What is left

- **Appends are slow meanwhile.** While the keys hang, 95% take over a second or fail, and about 70% while they take 0 to 15 s. By the code, a checkpoint that hangs trims nothing, so the writer
  begins a new ring. Its keys become ready only in order, so one blank that hangs makes the writer ration its spare keys. Skipping a key would change the commit protocol.
- A partition in which only PUTs are slow passes the probe, and so does one that holds under two of the 160 keys. Nodes can then be sealed as before.
- The WAL that has been stuck for longest stands for all. While a partition is slow, a node whose WAL is stuck by a fault of its own keeps its shards too. One that gets no answers at all does not.
- In the outage, scans of 180,000 held calls took 18% of a node's CPU, since each change of the map has the relay visit every held call. Scanning less often would delay each failover.
  The cure is an index of held calls by shard and by deadline, which was not built.
- The run on 48 machines was not repeated for this entry.
