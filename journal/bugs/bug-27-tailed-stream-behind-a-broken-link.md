# Bug 27: a tailed stream expired behind a broken link

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** One of four nodes could not reach one owner for 40 s, and nobody was sealed for it. Its reader stayed connected and waited. A
request through another node found the stream, whose TTL was 4 s, expired. The same happened if the shard moved to that owner meanwhile.

**Cause.** Readers that were cut off counted as present for a fixed 10 s.

**Fix.** Heartbeats already name the peers that a node cannot reach. While a live node names the owner, the owner keeps a `RelayOutage` open, and every
grace that had not ended when it began lasts until 10 s after it. Streams whose readers left in order expire as before.
Heartbeats go through the database, so 5 s of its silence count as such an outage too. A sealed node's heartbeats count for nothing, so it
ends its tails of streams with a TTL at their first failed read.

Ending every such tail instead would not reach a client that has stalled, nor help one that knows no other node.

**Test.** `a_tailed_stream_does_not_expire_however_long_its_relay_cannot_reach_the_owner`.

**Cost.** During such a cut, or an outage of the database, streams whose readers were cut off by any handoff or link do not expire at that owner.

## A stalled reader at a sealed node

A client that has stalled is not told that its tail has ended before it reads again. So its stream still expired if its node was cut from both the database and the owner.

Now a sealed node with such readers [reports](../../crates/relay/src/tails/cut_off.rs) the cut to three of its peers each second, and they pass that on to the owner, which keeps its `RelayOutage` open.
`a_stalled_reader_keeps_its_stream_at_a_node_that_is_cut_from_the_owner_and_the_database` failed before. The cost is a new message in the peer protocol, and that such a cut delays expiry as a live node's does.

A node that reaches neither the database nor any peer that reaches the owner is like a dead one to that owner, which must let a dead node's streams expire. Its readers are *cut off*: they
count as present for the promised 10 s, and their tails end. One that has stalled finds that out when it reads again, as it would if the node had died.

## A stalled client over HTTP

A trial showed that this hardly helped a client over HTTP. The reports last as long as the node's `Tail`, which was dropped once its error had been written into the
connection. With a TTL of 4 s and room in the socket, the stream expired 16 s after the cut, while the client had taken nothing.

Now a tail of a stream with a TTL that ends because the node is cut off, or not ready, leaves a *stand-in* with its connection. The node closes its side after the response, and the stand-in counts as a reader until the client has closed
the other. A client that reads the end does so at once. One that has stalled counts for as long as it is connected: `a_reader_of_events_that_stalls_keeps_its_stream_for_as_long_as_it_is_connected`.
TCP's keep-alive ends the connection of a client whose machine is gone, after about ten minutes. No test shows that.

The tests are `a_stalled_http_client_keeps_its_stream_at_a_node_that_is_cut_from_owner_and_database`, `a_stalled_reader_of_events_keeps_its_stream_at_a_node_that_is_cut_off` and
`a_stream_expires_once_its_reader_at_a_node_that_is_cut_off_has_read_the_end`.

It costs that connection, which over HTTP/2 gets a GOAWAY and finishes its other requests. If those keep it open, or a pool does not notice the close, a stream whose reader has left is kept until the connection ends. That was once a reason to give up on stalled readers after 3 minutes, but a late expiry destroys nothing.

## Without any fault

Server-sent events ended about once a minute, and a stream expired while a stalled client had yet to read that end. A stand-in helped only over HTTP/1.1, and not behind a proxy: a proxy or a library takes the end whether or not its client does.
To keep the response open is safe for a client that has stalled, and for one that reads. So the events of a stream with a TTL now have no regular end, and the client's leaving closes the proxy's connection as usual.
The protocol only recommends that end. `a_stalled_client_behind_a_proxy_keeps_its_stream_until_it_leaves` fails without the fix, and replaces a test that demanded the end.

A reader whose socket was full counted only until the node closed its connection as unused, after about two minutes. A connection with a live reader of a stream with a TTL is now never unused.
`a_reader_whose_socket_is_full_keeps_its_stream_for_as_long_as_it_is_connected` fails without that. TCP's probes of the full window end the connection of a client that is gone, which no test shows.

**The cost.** Such readers stay with their node until it sends them away, and a stalled one keeps its memory until the node needs that.

## What is left

A node must still end a tail when it shuts down, runs out of memory, or is cut from both the database and the owner. Its readers that have not stalled are owed their records, and only an end sends them elsewhere.
A proxy then takes the end, and closes the connection. From then on the cluster sees the same from a client that has stalled as from one that has read the end and left: nothing, for any length of time.
A stream that is kept for a further time T is lost to a stall of over T, and one that is kept for ever breaks the TTL for each reader that leaves so. There is no connection left to probe.

`a_stalled_client_behind_a_proxy_that_has_taken_its_tails_end_keeps_its_stream` is expected to fail. Its twin, `a_stream_expires_once_its_reader_at_a_node_that_is_cut_off_has_read_the_end`, sends the node the same bytes, and passes.

**What is left is now [an assumption](../decisions/true-limits.md),** and that page names the test which has replaced any expected failure above.
