# Sealing a ring

**Status:** in use.

**The problem.** [The rings](wal-rings.md) took away what a recovery had relied on. A listing no longer shows how far a WAL went, since every key exists beforehand.
A slot can no longer be fenced without a read, since the fence must name the key's tag. And a key that is guessed wrongly may hold a batch that is still needed.

The recovery was also hard to check. It was nine steps joined by `or`, with three more loops for backups, in-doubt writes and receipts, and the model had a sealer of its own.

**The decision.** `Sealer` in `storage/src/wal/sealer.rs` is a state machine without I/O. It says which keys to read or fence, takes each answer, and concludes by a table.
One driver runs it for recoveries, rebuilds, deferred replays, backups, `verify`, `adopt-copy` and in-doubt writes, and the model runs it too.
[The commit protocol](../../docs/commit-protocol.md#sealing) has the rules.

## The choices

**Answers one at a time, and no rounds.** A key is fenced as soon as it has been read, and a read is dropped once other objects have given its batches.
That replaces the four *stragglers* of [bug 56](../bugs/bug-56-shards-that-stayed-away.md) and their listing. The wait for the last log bucket ([bug 73](../bugs/bug-73-last-log-bucket.md))
now comes once, at the conclusion, where it came in each round of fences.

By reading the code, these are the round trips to the store in a row, from the seal to the commit:

| | Before | Now |
|---|---|---|
| Progress reports | 1 | 1 |
| The test of conditions, and the claim | 1 | Beside the reads |
| Reading the WAL | 1 | 1 |
| Fences, beside the checkpoint's upload | 1 | 1 |
| The test of conditions and the claim again, then the checkpoint's proof | 2 | 2 |
| Progress reports again | 1 | |

The second look at the witnesses was for a running writer that had gone on beyond a run of lost objects, into which the fences fitted. Lost objects are holes now. If the store
*forgets* over 64 writes of a running writer, between the first look and the reads, only the audit notices.

**No key is guessed.** Reading ahead by the last known ring would save round trips when the heartbeat is old. But where a new ring has begun, the guessed key holds an untrimmed
batch, which looks like an earlier lap. So every statement of a prefix says how far keys are chosen, and the sealer asks for none beyond that.

**One hole of any kind is excused.** The design excused only a missing key. The reason, that an acknowledged batch's other object would show, holds for an unreadable key too, and
for one that does not answer. The last matters: a free slot whose GETs failed could be fenced unread before, and would now have held up the failover for ever.
It is given 3 s. Together with a forgotten write of the same batch, that lost the batch, so [a listing must now show the key unwritten](listing-a-sealed-ring.md).

Two recoveries of one bucket can therefore differ on an unacknowledged batch, as they could in three. So a relay now always waits for the new owner before it tells what became of an in-doubt write.

**No hole is ever fenced.** The design fenced holes after a `resume`. A recovery that died after those fences would leave a WAL that looks whole, and the next would skip no numbers.
Nor would they stop a paused writer that is further on than the holes let the sealer see. So an accepted loss lists the WAL, and fences every key that is open. That leaves up to a ring of
45-byte fences for ever. A key that the store refuses to give stays unfenced.

**Earlier WALs are one endless ring whose keys were never made.** The rule for a log bucket that lacks its blanks already says what they need: fence a missing key if it is absent.
So `earlier.rs` has only their format. Their receipts are listed and no longer fenced, since the upgrade stops all nodes.

**A copy's end is ragged.** A copy of the old WAL was a prefix, fixed by the tool's listing. In a copy of a ring, a key that was copied early can hold an earlier lap while the next states
a later prefix, which is a gap. `adopt-copy` therefore ends the WAL at the first missing batch beyond the copied heartbeat. That also hid keys which the copy of a *stopped* cluster
really lacked: [bug 272](../bugs/bug-272-copy-that-lacked-keys.md).

## What it costs

An audit, a rebuild and each round of a backup read the first 128 bytes of every written key: up to 1,382 GETs for each WAL and bucket, or $0.0006, in place of one listing.
A backup or a rebuild does that once more, to find the last adoptions. A recovery downloads up to 2 MiB of each earlier lap in its window, since it cannot know beforehand which keys hold one.

## What failed

- A survey gave the last log bucket one second, as the listing had. But it takes four round trips, so a bucket that answered in 400 ms passed for down, and a backup missed the only copy of a batch.
  Now only the listing must come within that second. `a_backup_hears_the_last_bucket_too` showed it.
- An address that led to an empty bucket for one round of reads made every key a hole, and stopped the shards until the retry. A new gap is now looked for twice.

Three nodes of `070fa5e`, and three of `67822936` with and without log buckets, were killed under load while 2% of the PUTs were torn. A new node served all 58,420 acknowledged records in order (one run each).

## An independent check

Clients on three real nodes recorded 1.2 million acknowledged appends through 67 faults, with one bucket, three, and a directory. No record was lost, moved or
stored twice, and every stream was served within 5 s of a fault's end. [The promises](promise-check.md#results-before-the-last-check) list the faults. It found three other things:

- **`verify` panicked as it exited,** in 24 of 40 runs on a dead node's WAL, against none at `67822936`. A release build aborts on a panic. A reader lets its spare requests
  linger on the store's threads, and those polled timers of the main runtime after its shutdown. `backup` and a node that leaves have the same threads. All three now leave
  that runtime running until the process exits, and none of 40 runs panicked. Waiting for the requests would have delayed each exit.
- **Blanks piled up for a log bucket that was down,** even those of deleted rings: 25,000 of them took 64 MB. They went first when the bucket returned, on 4,400 new connections.
  Another bucket failed just then, and appends waited for 4.8 s.
- **Carry stayed shed after a slow spell.** PUTs took 700 ms for 6 s, on a store without any limit. For the next 8 s, each of 89 batches of about 1 KB had only one copy.
