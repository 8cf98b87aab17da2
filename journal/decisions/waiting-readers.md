# A waiting reader over HTTP/1.1

**Status:** replaced by [the door](the-door.md), and [work in turns](work-in-turns.md).

## The problem

An SSE reader with a connection of its own took 17 to 18 KB, and the target is 8. hyper keeps a read buffer
and a buffer for heads, of 8 KiB each, for as long as it has the connection. The reader uses neither.

With a token, every live read also woke every 5 s, to see whether its key had been retired.

## Options

- **Smaller buffers.** hyper has no setting below 8 KiB.
- **An upgrade.** hyper gives up a socket only after a 101 or a `CONNECT`.
- **Drop hyper whenever a connection is idle.** It would serve idle connections too, but every append would
  pay for a new instance. Not built.
- **Drop hyper once it has written a streaming response's head.** Built, in `transport/http1.rs`.

hyper is given a body that never ends, and the real one is set aside. When the head has been written,
`into_parts` returns whatever hyper had read beyond the request. The chunks are written by twenty lines of
ours, through the same socket and with the same accounting, so eviction, the idle timer, token expiry and
shutdown work as before. The next request gets a new instance of hyper. `hyper-util`'s connection for both
versions has no `into_parts`, so the transport now looks for HTTP/2's preface itself.

Two kinds of request stay with hyper, and cost what they did. HTTP/1.0 has no chunks. And after a request with
a body, such as a batch tail, only hyper knows where the next request begins. A long-poll stays too, since its
head is not written until it ends.

**The charge follows the memory,** or a node would admit no more readers than before. It falls from 32 KiB to 12,
besides the tail's 4. If the pool has no room for hyper's buffers when the response ends, the connection is closed.
Otherwise a tenant could end all its tails at once, and hold twice what it was admitted for.

## Measurements

Bytes for each reader, on a shared machine, one run each of `--release`. Every reader has a token.

| | Before | After |
|---|---|---|
| HTTP/1.1, a stream each | 17,227 | 4,767 |
| The same, with freed pages returned at once | 17,537 | **5,963** |
| The same two with TLS | 27,445; 27,652 | **14,127; 13,869** |
| The same two on one HTTP/2 connection | 2,211; 1,888 | 2,197; 2,148 |
| 16,000 readers of one stream, HTTP/1.1 | 17,641 | 2,776 |
| The same, HTTP/2 | 3,844 | 3,540 |

    cargo nextest run -p freshet-e2e readers:: --no-capture     # and with _RJEM_MALLOC_CONF=dirty_decay_ms:0
    freshet-lab bench fanout --nodes 1 --tenants 1 --http 1.1 --sse-percent 100 --readers 16000 --rate 10 \
      --tailers 0 --streams 10 --warm-up 2s --duration 2s -- --threads 4 --memory 8GiB

These are growths of resident memory, which are too low wherever readers fill memory that was freed before. The
2,776 is probably such a figure, since that crowd connects in bursts and leaves many of hyper's buffers behind.
So the highest figure of each kind is the one to trust. The kernel's memory for a socket is in none of them.

**With TLS the target is missed.** rustls adds 8 to 9 KB: a read buffer of 4 KiB that it never frees, its state
and its keys. Its unbuffered interface would save the first, but would replace `tokio-rustls` with code of ours.

## A quiet reader no longer wakes

A key now signals its retirement, and the token's timer is set for its expiry. The old timer also covered a jump
of the clock. Instead the token is checked whenever the reader is polled, which is before every delivery.

One node with 60,000 SSE readers and 10 appends a second used 8.6 and 7.1% of a core before, and 3.6 and 3.1%
after, side by side:

    freshet-lab bench steady --nodes 1 --tenants 4 --rate 10 --tailers 60000 --streams 60000 \
      --sse-percent 100 --zipf 0 --warm-up 3s --duration 15s -- --threads 4
