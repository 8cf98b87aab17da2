# Whose HTTP/2?

**Status:** in use.

**Decided:** [the door](the-door.md) frames HTTP/2 and HPACK with our own code. TLS is rustls, and HTTP/1.1's heads are parsed by httparse.

## The problem

A protocol that faces the internet belongs to a well-kept library, unless that is dear. Bare hyper took 25 to 34 µs for an append and its event, and frames by hand 5. But those figures came from the lab's best case, with one token and 1,000 requests on a connection.
So the rule was set beforehand: our own framing ships only if it saves 15% of a node's CPU on stock requests, with TLS and many small connections.

## The options

Both were built behind [one interface](../../crates/door/src/framing/framer.rs), so all else in the node was the same. `711becf4` has the framing on `h2` 0.4.21, behind the feature `freshet-door/h2`, and the benchmark `framing_cost`.
That framing polls `h2` directly, with no task, and with one waker for each stream. It leaves out what would only have slowed it: reports of blocked responses, of memory, and the discarding of bodies.

The nodes' CPU for an append and its SSE delivery, in µs. The builds are `711becf4` and `182455ba`, in alternating runs, and every record was read back.

| Load | Our own | On `h2` | Saved |
|---|---|---|---|
| **TLS, 1,000 tokens, ten requests on a connection.** 32 quiet cores | 91.4; 92.4; 92.6 | 110.2; 129.3; 125.3 | **17 to 29%** |
| The nodes' memory in those runs, MiB each | 180 to 199 | 287 to 305 | |
| No TLS, one token, 1,000 requests on a connection. The same machine | 56.8; 60.4; 58.8 | 70.8; 77.1; 74.9 | 20 to 22% |
| The first load at 10,000 a second, all on three cores of a busy machine | 101.9; 105.3; 117.0 | 134.2; 126.2; 130.0 | **10** to 24% |

The first row's command is below. In the last row, one run on `h2` fell 20 s behind.

    openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -out cert.pem \
      -subj /CN=lab -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE
    freshet-lab bench steady --rate 30000 --streams 50000 --tailers 50000 --sse-percent 100 --zipf 0.6 \
      --warm-up 10s --duration 10s --tenants 1000 --tls-ca cert.pem --requests-per-connection 10 \
      -- --threads 2 --tls-cert $PWD/cert.pem --tls-key $PWD/key.pem --tls-ports clients

The framing alone, in memory, for an append with a token of 300 bytes and its acknowledgement. These are µs, in three runs on a busy machine.

| | Our own | On `h2` |
|---|---|---|
| 50 requests in a read | 1.3 to 1.9 | 5.7 to 5.9 |
| One in a read | 1.5 to 2.2 | 6.9 to 10.7 |
| One in a read, on 2,000 connections in turn | 1.9 to 2.9 | 14.3 to 15.8 |
| HTTP/1.1, which is the same code in both | 0.8 to 1.5 | |

Many connections cost `h2` most. The likely cause is its memory, which each request finds cold.

**libnghttp2 was not built.** Alone it had taken 11 to 12 µs, against 5 by hand. By that difference it would cost this node about 7%, and so might have won under the rule. It is C behind `unsafe` callbacks. It is the option to try if our framing proves hard to keep right.

**HPACK from a crate.** `h2` keeps its HPACK private. `loona-hpack` 0.4.3 took 142 to 220 µs to decode one of these heads. No other crate was measured.

## What it costs now

The first load, against the release before the door, in alternating runs on another quiet machine of 32 cores. Both had three writers, and 285 to 297 PUTs a second.

| | `68a9f1c4` | `06053055` |
|---|---|---|
| µs for an append and its delivery | 161.8; 162.5; 174.5 | 109.2; 116.7; 112.2 |
| Delivery p99, ms | 195 to 201 | 192 to 194 |
| MiB for each node | 295 to 322 | 183 to 205 |

That is 0.69 by the medians, and 0.64 to **0.72** by pairs. The limit was 0.7, and **the aim of 0.5 is missed.** On three busy cores the two could not be told apart: 109 to 177 µs against 118 to 134, with three of the six runs seconds behind.
`182455ba` took only 92 µs above. The two builds have not run on one machine, so that difference may be the machines' or a regression.

A profile of the three nodes, with TLS and small clients on the busy machine, at `182455ba`:

| Kernel | Framing | Huffman code | TLS | The rest of the door | All else |
|---|---|---|---|---|---|
| 32% | 3.4% | 1.9% | 3.8% | 4.7% | 54% |

So a framing that cost nothing would save 5%. What stands in the way is the kernel: a small client has one request in a packet, so each costs a read and a write, and its event another write.

- **A wrong guess:** that a token enters HPACK's table and then costs one byte. `h2` sends `Authorization` in full every time, and decoding it was a third of the framing's time in memory. A connection now keeps its last token as sent and as decoded. That can gain at most the 1.9% above, and was not measured by itself.
- Responses use no Huffman code, and their table never evicts. A constant header costs one byte from its second use on. Headers of ordinary handlers are sent in full, with an indexed name.
- rustls is used through its unbuffered interface. So an idle connection holds no buffer, with or without TLS.

## How it is kept right

| Check | Found |
|---|---|
| `httpwg`, an outside suite for RFC 9113: 107 cases, in a second | A `Host` that differed from `:authority` was taken. A client's `GOAWAY` ended the connection at once. |
| Fuzzing against `h2` and hyper. Both sides must read a request alike, however its bytes are cut. Over 5 million inputs | An empty `:authority` was taken. |
| hyper's clients, over both versions, with TLS 1.2 and 1.3 | Nothing |
| Floods under a cap on memory: resets, `CONTINUATION`, `PING`, `SETTINGS`, header bombs, closed windows and slow uploads | Nothing |
| Reading the code beside the door's accounts | The last unread frame of a large response kept its whole buffer alive, uncharged. Such ends are now copied when the socket is full. |

The suite's case of an invalid preface passes because the connection ends. Those bytes get HTTP/1.1's 400, since both versions share a port.

The framing has no clock, so it cannot limit a rate. It keeps a *tolerance* of 20,000 instead: a frame that does no work costs one, and each response or frame of a body earns eight.
A client that mixes useless frames with real requests can therefore go on, at no more than eight such frames for each response or frame of a body.

HTTP/1.1 is stricter than hyper was. It refuses two equal `Content-Length` headers, a length beside `Transfer-Encoding`, any coding but `chunked`, and two `Host` headers.
A head that mixes its line ends may have no body, and ends its connection. Lone line feeds throughout still work, for people who type requests.
