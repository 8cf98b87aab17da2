# Work in turns

**Status:** in use.

Appends, creates, long-polls and server-sent events are plain values in one table for each [door](the-door.md). The code is `crates/http/src/turn`.

## The problem

At `68a9f1c4`, a single HTTP/2 append with its SSE delivery cost a cluster 78 µs, and a batched one 10. A prototype showed where the rest went. Its own framing, under the old handlers, took
the cost to 0.84 of that. Doing without a future for each request took it to 0.57. Each request had its own future, its own submission to the relay, its own flight and its own wake-up,
and each reader a chain of six stream adapters, a timer, and a task that watched its token.

## What was built

| Step | Before | Now |
|---|---|---|
| Heads | `http::request::Parts` and a `HeaderMap` for each response | The framing's flat `Head` and `ResponseHead`, for every route |
| Calls | A submission, a board and a flight for each request | One for each tenant in a turn. Each call has a ticket, and its answer goes to the door's inbox as soon as it comes. |
| A long-poll's first read | A call of its own | `Tail::first_read` joins the same submission. |
| Waiting readers | A future each | One `TailSet` for each door |
| Timers | One for a long-poll, one for SSE comments, one for each token | The door's one deadline for a request: the earlier of its silence and its token's expiry |
| Revocations and retired keys | Two signals for each reader | One signal for the process. A door then passes over its readers, at most four times a second. |

**One implementation.** The prototype had a second parser for the usual request, and fell back to the handlers for any other header. That was not kept: every browser sends other headers, and two parsers would
drift apart. The router parses and checks each head once, and only the result decides who works on the request. Every response passes through `Envelope::seal`.

**Rare steps are futures.** A reader may need a catch-up read, the bytes of a character that began earlier, memory, a lease on the revocations, or its tenant's limit. Writing each as a state
would have doubled the code. So such a step is an `async` block that is polled once on the spot, and becomes a *detour* only if it waits. That costs one allocation for a long-poll's admission and one for its response.
An append without limits and an event of SSE make none.

**Batch calls and batch tails keep their ordinary handlers.** Their future is shared by up to thousands of items, they already submit and wait in bulk, and a task of their own lets one connection use many cores.

## Keeping a long-poll's subscription

The prototype answered the next poll from a tail that it had kept, without asking the owner. That took long-polls from 0.53 to 0.38, but such an answer cannot say `Stream-Up-To-Date`: a record that was
acknowledged through another node may still be on its way to this one. Reading npm's `@durable-streams/client` settled it. That client sends `live=long-poll` only after an answer with that header, so each
answer without it is followed by a plain read, which costs more than the subscription saved.

So each poll still makes its read. Only the relay's subscription lingers, for 250 to 500 ms, which saves the `Unsubscribe`, and for a stream with a TTL the two entries in the WAL.

Untried: a proof without a read. If the owner has answered any change that was sent after the poll arrived, the updates of all earlier batches are ahead of that answer on the link.
That needs a model first: tail links, handoffs and updates that a full link drops must each break the proof.

## Measurements

These are three alternating runs on a quiet machine of 32 cores, with the commands of row 2 in docs/benchmarks.md. The three loads ran side by side, each on cores of its own. Both sides had three writers and 151 to 156 PUTs a second.

| µs for an append and its delivery | `68a9f1c4` | `0860d8cb` | Ratio of the medians | Wanted |
|---|---|---|---|---|
| HTTP/2 and SSE | 84.1; 87.5; 80.6 | 52.8; 56.1; 54.9 | **0.65** | 0.5 |
| HTTP/2 and long-polls | 137.2; 139.0; 134.6 | 79.5; 80.4; 83.5 | **0.59** | 0.55 |
| HTTP/1.1 and SSE, 15,000 a second | 132.7; 135.9; 128.8 | 111.2; 108.8; 107.5 | **0.82** | 0.65 |

**All three miss.** The delivery's p99 was 177 to 184 ms, against 180 to 207. The gains of the single changes were not measured apart.

**What stands in the way** seems to be the cost of a thread that is only partly busy, and not that of a request. On a machine that was busy with builds, with one thread for each node, the first load took 36 and 39 µs.
At half of that rate it took 60, against 87. So each node of one thread spends about 0.2 core whatever its load, presumably on ticks, wake-ups and small packets. That has not been profiled on a quiet machine.
Try first a tick that lengthens while turns are small, and fewer doors than threads while the load is low. [That was done next](gathering.md).

At 36 µs the profile is flat. `memmove` has 7%, from two dozen callers, HPACK's Huffman decoder had 3%, and the turn's own functions have about 8%.
