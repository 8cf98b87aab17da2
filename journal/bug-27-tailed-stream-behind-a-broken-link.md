# Bug 27: a tailed stream expired behind a broken link

**How it showed.** One of four nodes could not reach one owner for 40 s, and nobody was sealed for it. Its reader stayed connected and waited. A
request through another node found the stream, whose TTL was 4 s, expired. The same happened if the shard moved to that owner meanwhile.

**Cause.** Readers that were cut off counted as present for a fixed 10 s.

**Fix.** Heartbeats already name the peers that a node cannot reach. While a live node names the owner, the owner keeps a `RelayOutage` open, and every
grace that had not ended when it began lasts until 10 s after it. Streams whose readers left in order expire as before.

Ending the tails instead would not reach a client that has stalled, nor help one that knows no other node.

**Test.** `a_tailed_stream_does_not_expire_however_long_its_relay_cannot_reach_the_owner`.

**Cost.** During such a cut, streams whose readers were cut off by any handoff or link do not expire at that owner.

**Left.** Heartbeats go through the database, so a cut that begins while that is down is not seen until it is back.
