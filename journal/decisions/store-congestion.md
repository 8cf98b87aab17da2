# One congestion controller for the store

**Status:** in use.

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

`storage/src/store/retrying/congestion`. Each priority class has a window of bytes in flight and a rate.

- **The delay signal.** A request is late after twice a baseline, plus 30 ms, plus its bytes at 10 MB/s. A class is
  congested when 80% of at least 16 samples are late. Hangs and a long tail delay some requests; only a queue delays
  nearly all. The baseline is a low estimate of the lower quartile, which falls in seconds and rises in minutes.
- **A verdict** halves the carry, that class's window, and those of the less important classes. Recovery and loads
  yield only once the carry is gone. Each class has a least window, and compaction at its least also rests half the time.
- **Throttling** cuts the class's rate to what was accepted. The log then cuts fewer, larger batches, and keeps its carry.
- **No attempt is abandoned for being slow.** Another is sent beside it, and much later if the store is congested.
- **A log that lags** by half a second accepts only what it makes durable in 0.75 s ([below](#a-log-that-lags)).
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
  also stops at once while several PUTs are late.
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

## A log that lags

`owner/wal/lag_limit.rs`. When the store narrowed to 0.8 of the records' rate, the log accepted nothing for 4 s. A trace of every
cut on the simulated clock showed why, and three more faults besides.

| Fault | Now |
|---|---|
| Carry grows with the square of the lag, and went on until two PUTs were twice late. That was 15 objects, and seconds of the narrow store's time. | It stops once two are late. |
| Batches that were only queued were sent again, twice. | While the limit applies, none is before 1.7 s. |
| The limit ended 2 s after the last lag, even while it was refusing, which let in the clients' whole backlog. | It lasts while it refuses. |
| The whole allowance went into one PUT, so the log stopped and went, and a checkpoint got as much bandwidth. | It is spread over three batches or more. |

`appends_beyond_the_stores_bandwidth_wait_if_their_clients_do` had failed with a burst of 4 s. With the first three mended it failed in
14 runs of 60, with checkpoints put off while the log lags in 5, and with the spread in none. In some 500 later runs it failed once.
The price of the spread is that checkpoints fall behind for longer: `too-narrow` accepts 0.7 to 0.8 of its load for its 20 s, where it
accepted 0.5, and the rest waits in memory. The limit shrinks as that fills. A narrow store that lasts for minutes was not tried.

**Lag that is the node's own.** After a failover at peak, the writer went unpolled for 0.5 to 0.7 s, took that for the store's
lag, and refused 16,400 appends in one `failure-at-peak --variant busy`. Lag now counts only while the writer runs on time. Two runs
then refused 94 and 2,391.

**A throttled node could starve**, and be sealed, in 3 runs of 120 of `a_store_that_throttles`. Its twenty refused objects were
retried oldest first at five a second, though the newest carried them all; the log's queue is now newest first. That left 4 failures
in 300: one node cut exactly every 20 ms, and took every turn of the store's just before the others. With jitter, 0 of 400 failed.

**The p99 of `too-narrow` is still 2.7 to 2.9 s, and the log is not why.** The port takes a client for patient until it has cancelled
requests, and the lab's impatient ones cancel after 3 s. Until then they queue in the relay, whose delay rises through 2 s to 3, and
all of that is accepted. When we made them send `Prefer: wait=3`, the p99 was 0.98 s.
We first blamed appends that wait 2 s for a refused predecessor. Refusing those made the p99 no better (2.0 s against 1.3, one run each).

Five later runs gave 2.6 to 2.8 s. That target contradicts the rule that a client waits until it shows that it gives up. The store takes 0.55 of the load, so the
delay passes 2 s just as the judged phase begins, 5 s in, and reaches the client's 3 s some 1.5 s later. Serving the newest first would meet it,
by making patient clients wait their whole 8 s in every small burst, and was not built.

**A patient append was refused in one run of ten** of `appends_beyond_the_stores_bandwidth_wait_if_their_clients_do`. The first packet
of a relay's window woke the writer, whose cut made room for the second. So a stream's later append was stored ahead of a refused one,
which could then not be sent again. The log now goes on refusing for 5 ms, and 0 runs of 300 failed.

**`narrow` was once back to normal only after 12 s,** since carry took 11 s to grow back after its last cut. It now grows with the cube of the
time, not the square: the first batch comes as late as before, and all four by 9 s. In seven runs on machines of 8 cores, latency was back after
2 to 7 s, and the p99 while short was 1.59 to 1.87 times a bare PUT's. One run with the square beside them was back after 4 s.

## A burst on a quiet node

`owner/wal/carry_budget.rs`. At 1 MB/s, one burst of 1 MB beside 20 small appends a second was an outage (finding 18 of
[the promise check](promise-check.md)). Every limit on carry counted batches or waited for lateness. So each small append's
object took a copy of the burst until two PUTs were late, and each of those was sent again when it timed out.

An object now carries, or rescues, only while the carried bytes in flight are under 256 KiB plus what landed in the last second.
The last may overshoot, so a batch of any size gets one copy. Timeouts still repeat an object, but there are few to repeat.

    scripts/promise-check --drill a_burst

One node, a burst of one second's worth and 300 small appends, one run each of development builds:

| The store, MB/s | Before: log PUTs, MB | Appends that failed, of 350 | Now: log PUTs, MB | Failed | Slowest |
|---|---|---|---|---|---|
| 1 | 33.6 | 289 | 2.1 | 0 | 2.1 s |
| 2 | 108.4 | 289 | 4.1 | 0 | 2.2 s |
| 4 | 10.1 | 0, the slowest in 2.9 s | 8.1 | 0 | 2.1 s |

On the simulated clock, `a_burst_on_a_quiet_node` sent 30 to 34 MB in six runs. It now sends 2 to 4 MB, and the slowest append of
200 runs took 3.1 s. One run of the promise check's floods held in full, with nobody sealed before the first fault.

**The budget did not replace the stop at two late PUTs.** When a busy node's store narrows, what it has earned is stale. Without that stop,
and with earnings that last only 250 or 150 ms, the p99 of the onset at 4 times the records' rate rose from 0.55 s to 0.8 or 0.7 s, and its
refusals from about 10 to about 100 (medians of six runs).

**The price** is that a large append on a quiet node gets one copy, where it got up to one for each object. On a store of 30 to 150 ms, with
1 MB every 2 s beside 100 small appends a second, its p50 stayed at 85 ms, its p90 rose from 118 to 131 ms, and its p99 from 146 to 157 ms
(two runs of 400). Beside 20 a second, or at 100 KB, those did not change, and nor did the p99 of a steady load (146 ms).

`carry_shrinks_to_fit` fails now and then either way: in 6 runs of 850 without the budget, and in 3 with it.

## What it costs, and what is not known

- The onset is not smooth. When the bandwidth falls at once to 4 times the records', p99 is about 1 s for some seconds and up to 800
  appends are refused. When it falls below the load, what was already accepted waits for several seconds.
- A store that gives one request under 10 MB/s looks congested whenever a checkpoint is written, and gets little carry.
- A spell in which the whole store is slow looks the same as congestion, and costs the carry for some seconds.
- The store's threads used 6% of the nodes' CPU in `bench steady --rate 12000`, for work that the others did before. The
  cost of the extra wake-ups was not measured apart, but there are a few for each request, and none for an append.
- The stand-in shares its bandwidth fairly. A real bottleneck with one deep queue, and 80 nodes, have not been tried.
