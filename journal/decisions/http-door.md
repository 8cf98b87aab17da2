# What a client can make a node hold, and what a cache may keep

**Status:** in use in part. The rules for caches remain. [The door](the-door.md) replaced hyper's server, and the counting of its frames.

**Problem.** A node has tens of thousands of waiting readers, at no more than 8 KB each, and some
of them will stop reading. Over HTTP/2, hyper hands a response's last frame to the connection and
ends the request's task. From there no timeout around a handler or a body can see those bytes, and
a client that answers pings but opens no window keeps them for ever.

**Options.**
- *A write timeout on the socket.* It misses HTTP/2, where the socket stays writable.
- *A timer in each body.* hyper does not poll a body while it waits for window, so it never fires.
- *The h2 crate directly.* It could reset one stream, but needs a second server for HTTP/1.1.
- *Count frames until hyper drops them.* Each frame is a buffer type of our own, whose `Drop` tells
  the connection. A connection has one timer, which ticks every 45 s, and two counters, for frames
  of odd and even ticks. A frame that outlives a whole tick closes the connection.

We count frames. It covers both versions, gives a node-wide sum of unsent bytes for refusing large
reads, and the same tick drops idle connections and unfinished headers. The price: one stalled
stream takes its whole HTTP/2 connection with it, and the others on it must reconnect.

**Small bodies are exempt from both budgets.** Otherwise a few clients that hoard megabytes would
turn every 100-byte append into a 429. A body on its way in is charged for what has arrived, not for
its Content-Length, and judged by what the others hold: at first one large body could refuse itself.

**Readers.** A request's head is parsed and dropped before its future is made. With 20,000 readers
of one stream on one HTTP/2 connection, a node's resident memory grew by 4.9 KB for each SSE reader
and 3.7 KB for each long-poll (one run). Readers of different streams each add a subscription.

**Caching.** The protocol suggests `public, max-age=60` for chunks of records. At the tail that
breaks P3: a cached `Stream-Up-To-Date` hides an acknowledged append. Behind the tail it breaks P3
once a name is deleted and created again, because offsets start over. So chunks are `no-cache` with
an ETag. A CDN still saves the bytes, but not the request. If fan-out through a CDN is ever needed,
it should be something that a stream's creator asks for.
