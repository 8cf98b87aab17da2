# The door

**Status:** in use.

**Decision.** Both ports are served by `crates/door`, in turns, and hyper's server is gone. This entry is about the engine: threads, ticks, reading, memory, handshakes and storms.
The framing, the requests without futures and the queue have entries of their own.

## The problem

At `68a9f1c4` a single HTTP/2 append with its SSE delivery cost 78 µs, where the sockets need 5. At 2.4 times its capacity a node with retrying clients fell from 45,000 appends a second to under 100, and stayed there.
hyper hid what the node needed to know: when bytes had arrived, which requests had been cancelled, and what its buffers held. So the transport counted and filtered frames beside hyper, dated the bytes of a receive queue, guessed each
client's patience, and paused producers to repair the order that its own queues had broken. Two prototypes that read every socket and decoded into plain values had neither fault.

## The choices

| Question | Chosen | The other way, and why not |
|---|---|---|
| Where a door runs | As a task on the request threads | Threads of its own, as in the prototype, double the threads that `--threads` promises, and cannot run on a test's paused clock. A task that yields after each turn also lets the WAL's writer and the links run between turns. The two were not measured against each other. |
| How it learns of sockets | Its own `epoll`, which the runtime watches only while the door is not ticking | With the runtime's sockets, every packet would wake a thread between ticks. Not measured. |
| When it ticks | From 8,000 requests and events a second, with 128 requests open, and not after a turn of a millisecond | Ticking whenever a turn had work would cap a client that waits for each answer at 1,000 requests a second. |
| Timers | One heap, in which a request's slot keeps its earliest entry | An entry for each deadline would keep 12 s of finished long-polls. |
| A refused request's body | The response goes first, and the framing discards the body | Discarding first needed a future for each refusal. |
| A handler without memory | It waits, counted as an upload, and is refused if that pool is half full too | Refusing at once would let one body of 8 MiB get all other requests of a small node refused. |
| An idle connection | 3,690 s between requests, and 90 s in any other state without progress | One limit for both was either shorter than a balancer's (bug 554), or let slow headers stay for an hour. |

## Handshakes (bug 547)

The old listener signed for every client in its turn, and in a storm each had left by then. A handshake's first read now waits in a line of its own. The door polls its sockets between signatures, so it drops a client that has hung up
before it signs. After 250 ms of backlog the newest go first.

The review's case was 4,000 devices, RSA-4096 and one core, of which few or none were back a minute after a restart. Now 2,232 had their record after 10 s, and all after 20 (one run).

## Storms of retries

**"Always read" was not enough.** With the queue in place, clients that give up after 3 s still got no acknowledgements at all. Their backlog of 800,000 came again every 3.6 s, and decoding and cancelling one request cost 5 to 7 µs.
The prototype had parked raw bytes for 1.5 µs. So reading itself fell over 3 s behind, ahead of any queue.

The remedy is in [`storm.rs`](../../crates/door/src/storm.rs). It brings back one idea of the old transport, the `GOAWAY` that refuses a backlog unparsed, but as a few lines of the framing.
Patient clients never meet it. The price: a gateway's connection is held back with the tenant of its latest request, and an unread request that is refused delays all TTLs by a second.

One node on one core, with a capacity of about 65,000 appends a second, was offered 150,000 for 15 s and then 25,000. Each figure is one run on a machine that was compiling.

| | Acknowledged a second in the overload | Normal again after |
|---|---|---|
| The queue alone, offered 100,000 | 0 | Never |
| With storms ended | 40,000 | 18 s |
| Also not reading after a turn that refused for memory, offered 180,000 | 51,000 | Not measured |

## What must not get worse

These ran in turn on four cores of a machine that was compiling, so differences of a tenth are noise.

| | Before | The door |
|---|---|---|
| Delivery p99 at 200 appends a second, on a store without latency. Two runs | 46 to 47 ms | 45 to 46 |
| A node's memory with 16,000 waiting SSE readers: HTTP/2; HTTP/1.1. One run | 115; 187 MiB | 96; 120 |
| The lab's bytes for one such reader, which leave out what the allocator had kept | 3,724; 1,944 | 2,539; **3,667** |
| A warm replay of 64 KB records at their owner. Two runs | 1.4 to 2.0 GB/s | 1.8 to 2.5 |
| A batched append with its delivery, at 60,000 a second. Six runs | 11.9 to 14.7 µs | 12.4 to 14.0 |

The door does not show in the batched path's profile, and has gained nothing there. In three pairs of runs against 0.3.0 that path's p99 was 25 to 60 ms worse, and in two pairs against the door's parent it was within 11 ms. That is not traced.

**Tried, and removed: a turn that reads for as long as the rest of its thread's round took** (`5a637d06`). After a restart of all, some connections had stayed unread for seconds, and their producers' later appends got 409.
The first pair of runs had a longest wait of 22 s without it and 13 s with it, and the second pair had 13 and 23. So the case has two modes, which are not traced. Patient clients' goodput fell from 53,000 to 38,000 in one run, and the test of bug 260 failed.

## Found by the first trial

- At shutdown a door ended with its last connection, and left its tickets in the shared queue. 29,375 appends of the other door then got no answer. All doors now take turns until the port is dropped.
- A client that read 8 kB a second was cut as stalled, since the kernel reports room only once a third of the socket's buffer is free. The connection's timer now tries a write first.
- A test on a starved machine lost an HTTP/2 connection while one of its responses was evicted. By reading, the cause was a rule from the old transport: memory that an eviction had not freed within 250 ms cost the whole connection. At the door a reset always frees it, so the rule is gone.

## What was deleted

`receive_queue`, `frame_counter`, `frame_filter`, `gap_wait`, `producer_turn`, `socket`, the executor, the producers' pauses, the order of waiters for memory, and the scheduler's *smallest first* and *newest first*.
`Patience` stays, but only `Prefer: wait` sets it. The scheduler stays for ordinary handlers. An owner still honours pauses of 300 s, which nodes of 0.3.0 ask for.

The transport's tests moved to `crates/door/tests/clients`. Those of deleted mechanisms went with them: the order in which backlogs were read, the retirement of connections, and inherited impatience.
A live reader that stalls now stays until its memory is wanted, as the manual says. The old test's handler had not marked its response as live.

## What is left

- A connection stays at the door that it was given. A few very unequal connections can load one thread, where the runtime's work stealing spread them before.
- An ordinary handler computes in its door's turn, so compressing a large page delays that door's other clients.
- The simulation still models a node's HTTP side as a wait in the scheduler. It does not run the door.
