# Work in turns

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

Row 2 of the benchmarks took 36 and 39 µs in two runs, with one thread for each node, on a machine that was busy with builds.

The profile is flat. `memmove` has 7%, from two dozen callers, HPACK's Huffman decoder 3%, and the turn's own functions about 8%, mostly as cache misses on a request that was last touched 130 ms before.
