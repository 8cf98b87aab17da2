# Being tailed is a use that lasts

**Problem.** A stream with a TTL was spared if it had followers at the moment that it was judged, and
nothing else recorded them. So one that had been tailed for longer than its TTL was deleted by the first
request that found none: the reader's own, after a handoff, a broken link or the end of an SSE response.
`crates/node/tests/cluster/ttl.rs` has each case.

| Option | Entries while tailed | Fails when |
|---|---|---|
| The owner logs a touch every fraction of the TTL | Some for each TTL, for ever, so an idle cluster pays for PUTs | A failover takes longer than the TTL |
| A new owner restarts every TTL | None | Shards move more often than the TTL, and nothing expires. Nor does it help a reader whose response ends. |
| **Log that readers have come, and that they have gone** | None; at most two in each sixteenth of the TTL, or each second, as they come and go | See below |

Only the third was built, since the others fail by construction.

- The departure is logged after a linger, so that long-polls do not log each gap, but it carries the
  time at which the reader really left.
- A new owner that loads a head marked as tailed counts the readers as present until 10 s after it got
  the shard. It does not count from the load, or a stream that was abandoned in a crash would be
  revived by a request days later. A broken link gets the same 10 s.
- A reader that follows again says which stream it was reading, and that call never expires it.
- A reader that is stalled by its client does not follow again until it is next asked for records. So
  after a second its relay does that for it.

**Cost.** The first tail of such a stream waits for one log write. Streams without a TTL pay a byte in
the head, and no entries.

**Left.** If a relay stays cut off from an owner that keeps its shard, for 10 s and the TTL, someone
else's request can expire the stream. The owner cannot tell that from a relay that has died. And if the
readers leave during a failover, the mark stays until the stream is next loaded, at the latest by
compaction; a move before then starts its TTL again.
