# The owner decides what is kept, and a short list releases it

**Status:** in use.

The review of `d26fb34c` found seven ways in which an ordinary event ended [an undo](undo.md) without a word: bugs 620 to 626. In each, something stood in for the question that mattered.

| The question | What stood in for it | Bug |
|---|---|---|
| Has a user asked for this deletion? | A term that only a relay of the newest release added, and only to a plain `Delete` | 624, 625 |
| Does the stream have a fork? | A reference, which outlasts its fork | 620 |
| Would an erasure miss it? | Being a copy from before version 3 | 626 |
| Has its time passed? | The cluster's time of day | 622 |
| Has a loss touched it? | The position of the last `resume` or `accept-loss` anywhere | 623 |
| Does this purge cover it? | Being kept when the purge came by | 621 |

## The design

[`undo_rules.rs`](../../crates/core/src/stream/undo_rules.rs) has both lists. `keep` gives the entry that keeps the stream, or a `NotKept`, which becomes the answer. No caller can drop the reason.

- **The op decides.** `Delete` and `Replace` keep. `DeleteUnlessForked`, erasures and aborted forks do not, nor do expiries but [one that a wrong clock may have caused](../bugs/bug-722-wrong-boot-expired-streams-for-good.md).
- **A source's deletion first asks whether a fork exists.** It waits at the front of its stream's calls, like a load, so the calls behind it keep their order.
- **The loss itself releases.** The run that skips numbers releases its shard's kept streams. A salvage releases those of a name whose last list may be in a lost row. No command guesses any more whether there will be a loss.
- **A kept stream has its owner's position in the command log.** A purge covers it if that position is before the request. An owner's map lags, so the doubt is on the side of the purge.

No stored format has changed. The position is in the field `last_loss`, with its top bit set, and is written only from version 4 on. A stream without that bit keeps 0.4.0's rule, since a node of 0.4.0 may have made up for a loss without a release.
On the wire, `Answer` has one more variant. It too waits for version 4, and a binary client gets it only if it asks.

## Options

None of these was measured. They lost on paper, and were not built.

| For | Option | Why not |
|---|---|---|
| 620 | Keep the stream when its last reference is dropped | Compaction may by then have removed the records that no reference covers. The deletion's answer could not say whether it is kept. |
| 620 | Keep soft-deleted streams whole | One ID would be both a head's own and kept, in every scan and compaction. |
| 620 | Have the relay check the references, and send the deletion again | A batch's `[delete x, create x]` would lose its order. |
| 623 | A list of real losses in the map | It needs new versions of the map and of `Salvaged`, and a bound. It would end the undo of a whole shard for one block of records. |
| 621 | Compare the times of the deletion and the request | A purge rests on no clock: a skew would let a purged stream come back. |
| 621 | The owner remembers when it heard of the purge | A failover forgets that, and a purge can wait for days. |
| 626 | Keep old copies once a purge has named their ancestors | The map cannot tell which release ran its last purge. |

## What went wrong on the way

The steps that drop a reference must overtake the deletion that waits for them. At first they did so while the head had references. The model found a deletion that hung until its deadline:
another check had dropped the last reference, and the deletion's own step then queued behind it. The call now notes that its round is under way.

The entry that keeps a stream at first took the place of the one that annotates, since a deletion has none. A `Replace` has both, and an overwritten stream lost its metadata.
Only a model on real processes saw that. The test of bug 624 now has a snapshot.

## Costs

- A source's deletion takes one more round trip if its first fork exists, and a few batches of the WAL if its forks are gone. Its stream's other calls wait meanwhile. It gets 503 while a fork's shard has no owner.
- An overwriting restore keeps the replaced records for `--keep-deleted`.
- Kept records outlast `--keep-deleted` by the time that a step of the clock has skipped, as a TTL's do.

## What is left

- Forks, sources with live forks, and copies that name ancestors are not kept, and say so. An overwrite and a name's fifth deletion [say so too](../bugs/bug-810-deletions-ended-undos-without-a-word.md).
- A salvage cannot report a stream that it has lost wholly as deleted, since its name is lost with it. The log gives the range of names.
