# Counting every request without sharing a cache line

**Status:** in use.

## The problem

A Prometheus client's counters and histograms are atomics that every thread writes. That is fine for
fifty PUTs a second, and not for a hundred thousand appends.

## The options

Four threads did nothing but time and count requests, three million each, in a release build on a busy
shared machine. That is the worst case for sharing. Nanoseconds for each, in three alternating runs:

| | |
|---|---|
| The two readings of the clock alone | 70, 51, 53 |
| The library's counter and histogram, shared | 943, 517, 934 |
| **A tally for each thread, added up at the scrape** | 103, 81, 86 |

Timing one request in sixteen would save most of the rest. It was not built: it leaves a quiet node,
and the first minute of a new user's console, with too few samples for a p99.

So an append does pay for two readings of the clock and a lock that nobody else wants, 0.4% of its CPU.
A live read pays for the lock alone. Whole runs cannot see it. `bench cpu --warm-up 1s --duration 5s`,
in CPU-seconds per million appends, alternately on the same machine:

| | Before `1815ff6` | With it |
|---|---|---|
| At the owner | 25.2, 25.8, 27.5 | 22.4, 25.0, 26.5 |
| Relayed | 24.6, 29.9, 28.8 | 27.1, 28.1, 29.9 |
| In batches | 8.4, 9.0, 8.8 | 7.8, 8.2, 8.8 |

## Where they live

Requests are measured at the door, the store by a wrapper, and the rest is read off the node when
somebody asks. So the node and the simulation have no metrics in them. The time from an append to its
delivery is not among them: it ends at a client, by another clock.

The console calls no other node. Heartbeats carry each shard's load and the number
of durable batches, whose rate is that of the log's PUTs and so nearly the whole bill. They also carry two histograms
of the last five seconds, of about 20 bytes each and one when idle. Asking every node for its own each second would not suit a thousand nodes.
