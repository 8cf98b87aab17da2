# A trial of the door

A tester who wrote none of the code tried to break [the door](../decisions/the-door.md) and [views](../../docs/views.md) at `afd8a101`. The nodes were real processes on PostgreSQL and the stand-in store,
on four busy cores, so only answers were judged, and no times. The clients framed HTTP/1.1 and HTTP/2 by hand, and recorded what they sent and got.

**No record was lost, reordered, repeated or given to the wrong reader, and no node crashed.**

## What failed

| Fault | Cause | State |
|---|---|---|
| At shutdown, 29,375 accepted appends got no answer, and were cut off after 15 s. It took a backlog in the queue, and one door's clients hanging up. Without that hang-up, all were answered. | A door ended with its last connection, before it had told the shared queue. Its places in the window and its tickets stayed, and held up the other door. | Fixed in `8fe2d0d6` |
| An HTTP/1.1 client that steadily read 8 MiB at 8 kB/s was cut off in three tries of four. In the same 150 s, 0.3.0 cut off none. | The door saw progress only when the kernel reported the socket writable. | Fixed in `8fe2d0d6` |
| A second close of a stream, with `Freshet-Meta`, gets 204, and its patch is dropped. | Such a close passed for a retry. | It now gets 409, unless the patch changes nothing. |

## What held

| Promise | Tried with |
|---|---|
| P1, P2 and P5. Each answer has its own request's numbers. | 28 producers with up to 8 appends open, across nodes and connections. An eighth of the tries had a timeout of at most 60 ms. Three nodes were killed, paused and stopped, the store was paused, and connections were cut. Five runs had 53,000 records of up to 2.5 MB. |
| P3. Live reads miss and repeat nothing, and are never wrongly up to date. | 84 readers in those runs, by SSE and long-polls, with stalls and small windows, beside streams that were deleted and created again |
| The queue keeps each producer's order, and answers every request. | 1.4 million appends, up to 60,000 at once, with 157,000 cancelled, through pauses and kills. On nodes of 256 MiB, 290,000 got 429. |
| No record follows a token's end or its revocation, and a response ends cleanly only between events. | 250 readers with TLS, most tokens of 1 to 3 s, 14 revocations, a tenant's limits and windows from 0 bytes, on nodes of 64 and 256 MiB. Their streams expired, were trimmed, closed and deleted, and had divided characters. |
| The limits of bodies, open requests and connections, and the times for heads and bodies | Sizes at each boundary, chunked or not, with and without TLS; 1,500 pipelined requests; `Expect`; HTTP/1.0; 30 odd requests |
| An idle node wakes. | 300 appends, each to one long-poll on a new connection |
| Memory comes back. | Crowds of 3,000 tails with TLS took the node to 78 MiB, and the second took it no further. 0.3.0 needed 123 to 133. |
| Metadata and snapshots are stored with their records. | 5,700 HEADs and entries of views in the runs above matched the history. A model of patches, forks and trims agreed after an upgrade from 0.3.0, evictions and kills of all nodes. A retention kept the metadata, and gave 410 for the snapshot. |
| A token without the right to read learns no metadata. | 17 calls with each of five rights |

The review's reproducers of bugs 30, 67, 335, 503, 521, 528, 530 and 535 found no harm. Nor did those of cut links, paused nodes, aborted uploads, batch tails and churning connections.

A debug build with the fixes of `8fe2d0d6` then repeated the shutdown, the slow readers, and one run each of the faults, the queue and the tokens. None showed harm.

## Checks that were wrong

- One run reported 22 readers behind. Its limit allowed one tenant's 28 readers 1 MB/s, too little to catch up in time. The four that it printed were that tenant's. The check now lifts the limit first, is otherwise the same, and passed twice. Nobody else has checked that change.
- Two reproducers expect several writers, and gave no verdict until they got `--writer-load 0`.
- One reproducer expects an offset's second half to stay the same, which [salts](../decisions/offsets-name-their-history.md) have ended. A copy that compares the numbers found no harm.

## Seen, and within the promises

- A lone node releases its shards at SIGTERM while its queue is still long. In two runs, 2,095 and 12,543 appends then waited for an owner until they got 503.
- With the database and the only writer both paused, a relay answers 503 within a second, where 0.3.0 waited 9.6 s.
- An HTTP/1.1 client that closes its side after its request gets no answer, as in 0.3.0.
- A pipelining client that sends `Expect` and its body at once can lose earlier responses to a reset, if that request is refused.

## Not tried

Proxies, the admin port under floods, identity providers, subscriptions, and ordinary handlers that take over 135 s. By reading, such a handler's connection counts as stalled, and is closed. (It did. It now stays, and that and the slow reader have tests in `crates/door/tests/clients/lifetime.rs`.)
