# One congestion controller for the store

## The problem

When the store was the bottleneck, a node sent it more. Slow PUTs meant more batches to carry, a request
that timed out was abandoned and sent again, and a 503 was retried at once. Seven mechanisms had each been
added for one symptom ([overload.md](overload.md)), and none knew of the others.

    freshet-lab chaos short-store --size small --server OLD      # three nodes, one run each of 5d8d5eb

| The store | What `5d8d5eb` did |
|---|---|
| 4 times the records' compressed rate | It accepted nothing until the bandwidth came back. |
| 15 PUT/s for each node's log, then 503 | It made 29 times the attempts that were allowed. |
| LISTs of 30 s | The failover did not end while they lasted. |
| One write a second for a key | A node that was cut off was never sealed. |

## What there is now

`storage/src/bucket/congestion`. Each priority class has a window of bytes in flight and a rate.

- **The delay signal.** A request is late after twice a baseline, plus 30 ms, plus its bytes at 10 MB/s. A class is
  congested when 80% of at least 16 samples are late. Hangs and a long tail delay some requests; only a queue delays
  nearly all. The baseline is a low estimate of the lower quartile, which falls in seconds and rises in minutes.
- **A verdict** halves the carry, that class's window, and those of the less important classes. Recovery and loads
  yield only once the carry is gone. Each class has a least window, and compaction at its least also rests half the time.
- **Throttling** cuts the class's rate to what was accepted. The log then cuts fewer, larger batches, and keeps its carry.
- **No attempt is abandoned for being slow.** Another is sent beside it, and much later if the store is congested.
- **A log that lags** by half a second accepts only what it makes durable in a second (`owner/lag_limit.rs`).
  Its largest entry is not counted: at first, one slow append of 8 MiB got a third of all small ones refused.
- **Jitter.** Each checkpoint's interval is drawn anew, and compactions begin after [a random delay](many-nodes-at-once.md) and with a slow start.

Removed: both throttles, the cap on GETs, `slowness`, `Window::adapt`, `in_case_of_loss`, the doubling time of a
listing, and a compaction's giving up on failed GETs. Fences are still sent twice, but only from spare capacity.
`Backoff` still spaces one request's retries.

## What was tried

Most of this was tuned on the simulated clock, where a minute takes two seconds:
`cargo test -p freshet-node --test cluster congestion`, with its p99 printed. The store has 4 times the records' rate,
and a bare PUT's p99 is 150 ms. Each row adds to the one before.

| Carry is limited by | Ack p99, ms | |
|---|---|---|
| A window of bytes in flight (`6f0461b`) | 2,974, on real nodes, with the onset | It grew back through the right size within a second, and overshot. |
| A number of batches, with linear growth (`dd240b5` has the final form) | 416 | Bandwidth is then a fixed multiple of the records', whatever the delay. |
| Cuts by any class, and no repeats of slow uploads | 314 to 353, five runs | |
| Growth by the square of the time; 35 ms between batches without carry, not 50 | 237 to 281, six runs | Chosen. |
| No growth at all | 211 to 243, six runs | It never recovers. |
| No growth for 9 s, and then all at once | 431 to 742, six runs | |

Wrong guesses:

- *That only the log's own delay should cut the carry.* Under fair sharing a small PUT is delayed last. Carry then kept
  bandwidth that checkpoints and compaction lacked, and their transfers delayed the log all the same.
- *That a verdict comes soon enough.* In the half second that it takes, carry sent 12 times the records' rate. It now
  also stops at once while several PUTs are very late.
- *That a 503 is silence.* Two throttled nodes were sealed as stalled. It now counts as an answer.
- *That a refused PUT of the log should be retried first.* Its retries took the turns of the new objects that would have
  carried it. It now waits, and is dropped once it is covered.

## On real nodes

    freshet-lab chaos short-store --nodes 3 --idle-streams-per-node 200000

Development builds, on six cores of a shared machine, at 12,000 appends/s. No healthy node was sealed, and latency was
back within 4 s of each trouble's end (7 s after one cut). These runs were taken while the code still changed.

| Variant | Measured | Limit |
|---|---|---|
| `narrow`: delivery p99 over a bare PUT's | 1.95, 1.78. It was 2.91 before a large request counted as several samples. | 2 |
| `too-narrow`: accepted over due, and p90 of the accepted | 0.68 and 1.4 s. An earlier run had 0.44, and a p99 of 2.9 s. | 0.3; and 2 s for the p99, which is what the scenario judges |
| `throttled`: attempts over allowed | 1.13 | 1.2 |
| `failovers`: added by LISTs of 30 s | -1.0 s. It was +0.6 and +1.2 s before victims were chosen for like shares of the shards. | 0.5 s |

The last figure says little, since a failover's length follows the load that the victim happened to own. From the seal
to the finished recovery took 0.5 and 0.8 s with slow LISTs, and 0.5 s without.

An earlier run of `failovers`, in which the marks were still listed, had a third of the streams out for 15 s. The backlog
then got six healthy nodes sealed as stalled in 90 s. The cause was not found, and the three runs since have not shown it.

## What it costs, and what is not known

- The onset is not smooth. When the bandwidth falls at once to 4 times the records', p99 is about 1 s for some seconds and up to 800
  appends are refused. When it falls below the load, what was already accepted waits for several seconds.
- A store that gives one request under 10 MB/s looks congested whenever a checkpoint is written, and gets little carry.
- A spell in which the whole store is slow looks the same as congestion, and costs the carry for some seconds.
- The store's threads used 6% of the nodes' CPU in `bench steady --rate 12000`, for work that the others did before. The
  cost of the extra wake-ups was not measured apart, but there are a few for each request, and none for an append.
- The stand-in shares its bandwidth fairly. A real bottleneck with one deep queue, and 80 nodes, have not been tried.
