# Keys are producers

**Status:** in use.

## The problem

A trial user's order service had to repeat a command from another process. A producer's ID, epoch and counter can do that, but the clients draw their own, a repeat with another body was silently dropped,
and an ID for each command is remembered for ever. `Idempotency-Key` got 400.

## Where a key lives

| Option | Why not |
|---|---|
| A field of `Append` and `Write`, and rows of a new kind | Every append pays for the field, and look-ups, caches, resends, splits, backups and restores each need a second path. |
| A header of the record | Finding it takes a scan, and a trim forgets it. |
| A producer with a reserved ID, inline like the first eight | Dead keys would fill the head, and nothing may leave a head. |
| **A producer that always has a row** | Chosen. Only this was built. |

A key's stamp has 2^63 in its epoch. No release accepts such an epoch of a producer, so a node of 0.3.0 refuses a key, and no stored producer can pass for one and expire.
The other 63 bits are a digest of the append. The counter of its state is the append's time. So no format has a new field but a restore's fences, and an append without a key pays for a test of one bit.

The node that receives the append hashes the key into the ID and computes the digest, outside the owner's lock. The digest covers the records, the closing, the trim and the annotations: a repeat does none of these,
so a difference must not pass in silence. It leaves out the conditions, since a second process has read the stream again, and the settings of a creation, where a relative expiry may differ.

## Expiry

A compaction leaves out a key's row after 25 hours, less what steps of the clock have skipped. The owner never judges a key's age. So the promise is one-sided, and no clock takes part in a decision.
A shard that is never compacted again keeps its last keys, which cost an estimated 60 bytes each.

## What the other users of producers needed

| User | Change |
|---|---|
| A restore by prefix | It fences producers, which would have turned every key into a 403. It now carries keys as they are. Those arrive before the records, so a repeat gets 503 until the copy is finished. |
| The door's lines, and the Rust client's order | Two appends with one key are no sequence, so both treat a key as no producer. |
| Tokens | Nothing: the key is confined as an ID is, and hashed afterwards. |
