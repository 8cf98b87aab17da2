# Claims of streams, and conditional appends

**Status:** in use.

## The problem

A successor fenced its predecessor by taking a higher producer epoch. Two successors that chose the same epoch both succeeded, and each had records dropped as the other's duplicates.

## Options

| Option | Why not, or why |
|---|---|
| A fencing token beside the producer, as in S2 | A new field in every append, entry and head, and stock clients could not send it. Deduplication would still need a producer. |
| The server assigns the next epoch of any producer ID | A client could still take an epoch by itself, and two subjects with the right to append have different IDs, so they would not fence each other. |
| The claim is the epoch's append number 0 | It needs no new entry. But every stock producer begins at 0, and its first batch would be dropped as a duplicate. |
| **One reserved producer for each stream, whose epochs only a claim begins** | Order, deduplication, fencing and the relay's repeats are the producers' own. It costs one kind of entry, and an append one comparison of a prefix. |

Only the last was built.

- **The ID names the stream.** Otherwise the holder of a deleted stream could share an epoch with the holder of its successor.
- **An epoch is at least the time in milliseconds.** `latest + 1` alone orders the claims, so no promise rests on the clock. The time keeps an epoch from being given out
  twice after a restore or an accepted loss has undone a claim.
- **Claims need the right to write.** With `append`, a producer is moved into its subject's namespace, where no claim would fence it. Exempting the reserved ID would let
  any appender have a holder's records dropped as duplicates.
- **`if_epoch`** is for late copies, as in [bug 97](../bugs/bug-97-late-creations.md). Without it, a copy that a frozen node runs later fences the holder of that moment, and nobody takes over.

## A conditional append's outcome

The owner already recognised a repeat before it tested `if_next`, so a stamp is all that it takes. A new ID for each append would leave a row in the stream for each, for ever.
One ID with a rising counter would stall behind a refused append. So a client keeps a pool of IDs, each of which one append uses at a time, each time with a new epoch and the counter 0.

After a doubt, only two refusals are conclusive: a closed stream, and an end *beyond* the condition. If the end is still before it, a late copy may yet be stored.
