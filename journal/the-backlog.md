# The backlog

**Decision.** When [the queue](one-queue.md) has no room for a tenant's change, the door goes on reading, and keeps the bytes undecoded, in the order of their arrival. The code is
[`backlog.rs`](../crates/door/src/backlog.rs) and [`aside.rs`](../crates/door/src/framing/http2/aside.rs).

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

## What is left

A body of over 64 KiB does not join the backlog, since it would take its memory only some time after leaving it. It waits for memory as before, for 8 s at most.
An HTTP/1.1 request's tenant is known only once it has been read, so a body that has come with its head waits in the pool for uploads, which evicts when it is overdrawn.
