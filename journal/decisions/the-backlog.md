# The backlog

**Status:** in use. [Late changes are now tied to their streams](tying-late-changes.md), and [a storm spares patient connections](storms-of-connections.md).

**Decision.** When [the queue](one-queue.md) has no room for a tenant's change, the door goes on reading, and keeps the bytes undecoded, in the order of their arrival. The code is
[`backlog.rs`](../../crates/door/src/backlog.rs) and [`aside.rs`](../../crates/door/src/framing/http2/aside.rs).

## The problem

A full queue answered 429, where 0.3.0 had left requests in their sockets. That was the rest of bug 260, and the door's worst regression.

We read `IdempotentProducer` of npm's `@durable-streams/client` 0.2.7. Python's client has no producer, and raises at any refusal.

| It gets | It does |
|---|---|
| 200 or 204 | Goes on |
| 409 that expects a lower counter | Waits until those appends have ended, and sends this one again |
| 429, 503, a closed connection, a refused stream or `GOAWAY` | Drops the batch, and with it every later one |
| Nothing | Waits. It has no timeout of its own. |

So there is no refusal that it survives. Node's `fetch` speaks HTTP/1.1, so a producer's five appends are on five connections, and a proxy spreads them over a pool of HTTP/2 connections.

## The options

| Option | Verdict |
|---|---|
| A smaller decoded request, and more of the memory | The door, the framing and the queue need about 500 bytes for a request however it is packed, against 1,250. That moves the limit by a factor of two or three. Not built. |
| Lower `MAX_CONCURRENT_STREAMS`, or withhold windows | A pool opens more connections, and heads need no window. It does nothing for HTTP/1.1. Not built. |
| Leave the sockets unread | [It collapsed](one-queue.md#holding-connections-back). It read all connections at one rate, so a pool's newest requests overtook its oldest by the length of the whole backlog. |
| **Read, and keep the bytes in order** | Chosen. A request takes about 200 bytes, and each is decoded once, in its turn. |

A head cannot overtake another on its connection, because of HPACK. So a new read waits behind that connection's appends, as it did in 0.3.0. But pings, window updates, resets and the bodies of open requests pass.
The frames' headers also show the cancellations, and so [a storm](the-door.md#storms-of-retries), seconds before they would be decoded.

**A trial found that a cancelled request still ran,** since its reset waited behind it. With `Freshet-Create` it brought back 52 of 100 streams that had been erased since. The framing now notes each reset as it sets it aside, and drops that request.
A proxy need not pass a cancellation on, so whatever could create or delete a stream is also refused after a wait of 8 s.
A socket that is left unread shows no resets. So after a second of that, its changes are refused unless being late does them no harm, much as after a pause. A producer's first append could then still reach a later stream of its name. Appends are now [tied to their streams](tying-late-changes.md) instead.

## The dip at one and a half times the capacity

[The queue](one-queue.md#measurements) stored 41,000 to 45,000 appends a second when it was offered 90,000, and more when it was offered 240,000. We had blamed the refusals, but the first backlog had none, and stored only 24,000 to 43,000.
Its profile was flat. We then blamed the TLB, but huge pages changed nothing. What helped was a *short* queue. Each request is touched when it is decoded, when it begins and when it is answered. With 120,000 decoded requests waiting,
the first two miss every cache too, and the node first has to fault in 150 MB. At 240,000 the old queue made up for that by serving a producer's five appends together.

So a backlog begins when a second's work waits, even if there is memory, and then refills the queue only to 2,048 requests for each thread. It does not begin sooner, since reads would then wait behind every failover's appends.

## What each change gains

One node of one thread and 2 GiB, with 100,000 producers that have five appends in flight on a growing pool. Each pair ran side by side on a machine that was compiling, where the same load's cost varies by a third.

| Change | Without it | With it |
|---|---|---|
| The backlog | 21,000 to 34,000 refusals a second | Up to 14. They were overtakers, whose wait behind a full window had counted towards their deadline. |
| That wait counts only while the owner serves nothing | Up to 14 | 0 |
| The short queue: appends a second at 90,000 and at 240,000 | 43,000; 26,000 | 60,000; 38,000 |
| Only a connection that is known to be quiet passes. Before, the first request of each new connection did. Deep pipelines, not side by side | 2,250 refusals and 590 gaps a second | 0 and 0 |
| A storm refuses the whole backlog, and not only what is a second old. Impatient clients, in their worst second | 5,700 stored | 25,000. The younger requests had filled the window, waiting for their refused predecessors. It costs 2,000 more answers of 409 a second. |

## Measurements

That node was offered 30,000, 90,000, 240,000 and again 30,000 single appends a second, for 3, 8, 16 and 25 s. These are two runs on a machine that ran three other clusters. In the first, its host withheld CPU, and the quiet load cost half as much again.
The best rate of a run, 56,000 and 81,000, stands for the capacity, since a node that is not full costs more for each append. No answer was wrong.

| Clients | Thousands stored a second at 90,000 | At 240,000 | Refused a second | Normal again after |
|---|---|---|---|---|
| Five in flight, on fixed connections | 45; 77 | 55; 81 | 0 | **Over 25;** 11 s |
| The same on a growing pool | 42; 75 | 46; 79 | 0 | 24; 9 s |
| Deep pipelines | 56; 69 | 48; 76 | 0 | 19; 12 s |
| Giving up after 3 s, and ignoring `Retry-After` | 33; 68 | 41; 70 | Under 200 | **Over 25;** 12 s |
| Batches of 1,000, offered 300,000 and 600,000 | 108; 126 | 139; 194 | 0 | **Not within 25 s,** since the last load of 100,000 was itself near the capacity |

**Against 0.3.0,** the lab's scenarios ran twice each, alternating, on eight cores. They raise their load until the nodes are as busy as they want, so the new code carries three times as much in the same scenario.

| | 0.3.0 | The backlog |
|---|---|---|
| `failure-at-peak --variant busy`: appends a second | 12,000; 17,000 | 43,000; 64,000 |
| Away at well nodes after a kill | 1.9; 1.5 s | **3.6; 2.2** |
| After a pause | 2.6; 2.4 s | **5.6; 4.9** |
| After a cut | 3.8; 2.6 s | **5.5; 4.8** |
| `bursts`: the capacity | 27,000; 40,000 | 69,000; 85,000 |
| The part of it that was stored, at twice as much for a minute | 1.45; 1.21 | **0.95; 0.95** |
| The longest that an ordinary stream was away; a tail was late | 84 and 78; 68 and 95 s | 67 and 61; 70 and 68 s |
| The same for stock producers alone | 44; 38 s | **65; 70** |
| Their records that were dropped, of 1.6 to 4.6 million | 3; 0 | **390; 18** |
| `noisy-neighbour`: appends a second; the worst p99 over the quiet one | 1,900 and 3.8; 3,000 and 2.3 | 6,000 and 2.0 (one run) |

**So several figures are worse, and both versions fail all three scenarios.** At an equal rate, a pause is no worse: of three nodes with 15,000 appends a second, the paused one's streams were away for 2.2, 2.5 and 2.3 s, against 2.4, 2.3 and 2.9 in alternating runs.
So our guess is that fixed costs were a larger part of 0.3.0's 65%, which left its survivors more room.
In `bursts`, one tenant has all three kinds of client. Its impatient ones start a storm, which then refuses the stock producers' HTTP/2 connections too, two million times. The drops were refusals for a full log.
The scenario's final reading back also got thousands of 503s, and 0.3.0's none. Those are [too many cold reads at once](many-cold-reads.md#tens-of-thousands-at-once), which 0.3.0 refuses too when it has stored more.

**A restart of four nodes** at 72,000 appends a second, after 3 s, had a longest wait of 9.3 and 11.4 s, with at most 600 answers of 409 a second. If they start a second apart, it was 21 and 22 s, with up to 100,000.
That generator then gives all of its connections to the first node, and fills hundreds at the same moment, so that the order of arrival says nothing.

## What is left

A storm is a tenant's, and not a connection's. Sparing the connections that have never cancelled anything would mend most of `bursts`. But a new connection has no history, and a patient pool opens many. [Those with a history are now spared](storms-of-connections.md).

`failure-at-peak --variant nearly-full --clients impatient`, which is bug 62, still collapsed after the kill, in one run at 84,000 appends a second. The generator itself was up to 34 s behind, so the cause is not known.

A body of over 64 KiB does not join the backlog, since it would take its memory only some time after leaving it. It waits for memory as before, for 8 s at most.
An HTTP/1.1 request's tenant is known only once it has been read, so a body that has come with its head waits in the pool for uploads, which evicts when it is overdrawn.
