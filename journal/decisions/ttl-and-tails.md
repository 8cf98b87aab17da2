# Being tailed is a use that lasts

**Status:** in use.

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
- Readers that a handoff or a broken link cuts off get a *grace*: they count as present for 10 s more.
- A reader that follows again says which stream it was reading, and that call never expires it.
- A reader that is stalled by its client does not follow again until it is next asked for records. So
  after a second its relay does that for it.

## A grace must not begin twice

At first the grace was kept in memory only: an owner that loaded a head marked as tailed counted 10 s from when it
got the shard. We knew that a move could renew it, and took that for a corner. But a mark whose readers died with
their owner stays until the stream is loaded, so every later move, split or failover renewed it. A stream with a TTL
of 3 s was read after 62 s of drains, and [the promise check](promise-check.md#findings) met the same with one move.

| Option | Why not |
|---|---|
| A new owner finds the marked streams, and logs each one's deadline | A scan of the shard's directories on every move, which the next move can outrun |
| The map keeps when each of a shard's epochs began, and a mark names its epoch | A command for every adoption, and a history that must be as long as the longest TTL |
| The map keeps one time, which only a failover renews | A second failover still revives what the first abandoned |
| **The manifest says until when each table's marks count** | |

Only the last was built. A table's row in SQL says whether any of its heads is marked. A new owner sets the end of the
grace on those tables that have none yet, like a range tombstone: no stream is read, and no object written. Lookups
and compactions put that time in the mark's place. A reader that comes back logs a new mark, in a newer run.

- The time is committed once the shard has been served for 2 s, or before it is released. Committing it at the
  adoption would let a second, long failover expire streams whose readers had had no chance to come back.
- A release first logs the departures that were still lingering. Otherwise readers that had left would get a grace.

**Cost.** The first tail of such a stream at each owner waits for one log write, and a shard that arrives with marks costs
one commit. Streams without a TTL pay a byte in the stored head, and no entries.

**Left.** If a relay stays cut off from an owner that keeps its shard, for 10 s and the TTL, someone
else's request can expire the stream. The owner cannot tell that from a relay that has died. An owner that dies within
2 s of an adoption leaves the grace to begin again, unless a compaction has committed it meanwhile.

## Under overload

An [overloaded run](../measurements/an-eighth-of-the-target.md) found a stream with a TTL of a minute gone, while deliveries were 74 s behind. Can a stream expire early when its writes wait long?

| What waits | The TTL |
|---|---|
| A creation or an append, for the WAL | Cannot end meanwhile, and is renewed when the write is durable. |
| A repeat of either, for the WAL | **Counted from the decision,** since a repeat has no entry to renew it. A client that had lost the first answer got less than its TTL, by as long as the repeat had waited. |
| A call that is refused, or has not reached the owner | Runs. Such a call is no use of the stream. |

The second case is fixed: a repeat that waits for a batch puts a touch into it. A call ends within 10 s, so that case cannot explain a minute. The third can, and is as promised.
`a_ttl_counts_from_the_late_acknowledgement_of_a_creation_an_append_or_a_repeat` tests the first two. A recovery renews only writes, so a repeat's renewal is lost if its owner dies before the next batch is durable.
Both were later fixed, as [bug 311](../bugs/bug-311-ttl-ends-in-an-outage.md) and [bug 315](../bugs/bug-315-ttl-after-a-slow-repeat.md).

**An independent check** paused the store for 4.5 s under 720 repeated creates, appends and closes of streams with a TTL of 3 s. Each stream was there 2 s after its answer, and gone 5 s after that.
Repeats in one batch with a deletion brought back none of 800 streams, through four kills.
