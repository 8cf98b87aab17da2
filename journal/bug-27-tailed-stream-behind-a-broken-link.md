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

**Left.** A client that has stalled, at a node that is cut from both the database and the owner, is not told before it reads again.
`a_stalled_reader_keeps_its_stream_at_a_node_that_is_cut_from_the_owner_and_the_database` shows that, and is expected to fail.
