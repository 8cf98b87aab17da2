# Metadata, snapshots and views

**Status:** in use. [Live views](live-views.md) has the rest: views that stay up to date, and metadata in feeds and exports.

## The problem

A trial of the product found that "my 50 latest chats, with title and unread state" took a listing, a sort and 150 reads. Users of the protocol also ask most for snapshots that keep the history.

## Where the metadata lives

| Option | Why not |
|---|---|
| In the stream's settings | Every read's answer carries the settings, so each delivery would grow by up to 1 KiB. |
| A field of `Write` and of `Append` | Those are the bytes of 0.3.0's WAL and binary API, and every append would pay for the field. A PATCH has no write. |
| A record with a reserved header | A listing would need a read for each stream, and a trim would remove it. |
| **An entry of its own, in the same batch of the WAL** | Chosen. An append without metadata has the same entry as before, and the owner checks two pointers for it. |

The entry holds the whole merged object, since a recovery applies entries without their streams' heads. The head keeps the newest, so merging deltas stays associative, which the folding property now checks with annotations.
A snapshot's mark is the same kind of thing, a value of which the newest wins, and shares the entry. The two are a stream's *annotations*.

A duplicate logs no write, and so no annotation. That is all that "a retry applies it once" needs. A PUT that finds its stream cannot be told from a late retry, so it merges nothing.

**The cost to readers:** a snapshot's mark is a change of state, so a read of that stream waits until it is durable, as after a trim. A change of metadata [is hidden](live-views.md#what-was-measured) until then.

## The merge

RFC 7396 merges nested objects. That needs values to be parsed, and `serde_json` would round a 23-digit number. A merge of top-level keys keeps each value's text.
A value arrives as UTF-8 in a batch, and often with `\u` escapes in a header. So strings are stored in their shortest form, and the limit does not depend on the way in.

## What the other users of a head needed

| User | Change |
|---|---|
| A soft deletion | It drops the annotations, or a deleted chat's title would stay for as long as a fork. |
| Compaction | A change of the metadata counts as making garbage, so that a purge removes the earlier value. |
| A fork | It takes the source's annotations from the inspection that it already makes. Only the latest snapshot is on record. A fork before that reads from 0, which gives the same state, or 410. |
| A restore by prefix | The saved head carries them. |
| The search for a call in doubt | A PATCH names no call, so an annotation in the dead WAL makes its outcome unknown. |
| 0.3.0's Rust client | It cannot decode them, so its inspections leave them out. |

## Views

An index by time of change would be a second structure to keep through splits, moves and salvage. Each owner instead scans the prefix's heads as for a listing, and returns its newest, and the relay merges those.
The scan's quota is the whole limit of 20,000, so it takes one round of GETs. Streams that seem to have expired take no place in a page until an inspection has found them alive.
`include=last` is one read for each stream of the page, all at once, pinned to the stream's ID.
