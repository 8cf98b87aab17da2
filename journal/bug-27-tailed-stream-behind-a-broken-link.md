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

Now a sealed node with such readers [reports](../crates/node/src/relay/tails/cut_off.rs) the cut to three of its peers each second, and they pass that on to the owner, which keeps its `RelayOutage` open.
`a_stalled_reader_keeps_its_stream_at_a_node_that_is_cut_from_the_owner_and_the_database` failed before. The cost is a new message in the peer protocol, and that such a cut delays expiry as a live node's does.

A node that reaches neither the database nor any peer that reaches the owner is like a dead one to that owner, which must let a dead node's streams expire. Its readers are *cut off*: they
count as present for the promised 10 s, and their tails end. One that has stalled finds that out when it reads again, as it would if the node had died.

## What is left

A tester showed that this hardly helps a client over HTTP. The reports last as long as the node's `Tail`, which is dropped once its error has been written into the
connection. The test above holds a `Tail` that it never polls, as no HTTP response does. With a TTL of 4 s and room in the socket, the stream expired 16 s after the cut, as it did before.
With 15 MB unread it expired after 57 s. The client had taken nothing, and found its records and the tail's end when it read again.

`a_stalled_http_client_keeps_its_stream_at_a_node_that_is_cut_from_owner_and_database` shows it, and is expected to fail. A node that has written the end cannot tell a
client that has read it, and left its connection in a pool, from one that has stalled. The first one's stream must expire, and the other's must not. That is no proof that nothing can be done.
These were considered, and there was no time to build them:

| Idea | What it lacks |
|---|---|
| Count the reader until its connection has another request, or closes | An unused connection is closed after 90 s, so this only postpones the expiry. It also keeps the stream of a client that has left. Over HTTP/2 another request shows nothing. |
| Close the connection after the end, and count the reader until the client closes too | A proxy closes for a client that has read nothing. Over HTTP/2 it ends the other requests. |
| End no such tail, and send its reads through the peer that reaches the owner | Nothing that is known, but calls cannot yet take such a route. |
