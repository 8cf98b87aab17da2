# A trial of the restores, after the fixes of 0.4.0

**The aim** was to break [the saved head](../bugs/bug-516-retry-after-a-restore-by-prefix.md), [records' keys](../bugs/bug-537-outbox-after-a-restore.md), [`--original`](../bugs/bug-497-second-restore-undoes-erasures.md) and their neighbours.
It used development builds as real processes, with PostgreSQL and the lab's store, on a busy machine. No acknowledged record vanished or was stored twice.

## What it found

| Finding | How it showed | The fix |
|---|---|---|
| An unfinished copy gave out claims | 17 times in four killed runs. One claim named number 4 of a stream that was to have 9 records. Its holder would replay four, and then append behind five that it had never seen. | A claim gets 503 until the copy is whole. So does a trim at a number that the copy has yet to reach, which was refused as beyond the tail. |
| After a snapshot, a new record had a discarded one's key | In a test. A consumer would drop the new record. Keys and salts were designed at the same time, and neither knew of the other. | A key also hashes the record's headers and body. |
| A restore by prefix that refused its `--original` had already left its note | The next run, with the right `--original` and another backup, was refused for an unfinished restore. | The command asks the original before it writes the note. So it reads that log twice. |
| The manual had no way to restore from read-only backups | The command failed after 15 s, and advised `--drill` only for a cluster that would not take over. | The manual and the message now give that way. With it, a user who could only read the backups restored a cluster, which then served, was backed up and was restored again. |
| An admin's token that may only append could no longer restore a stream with a producer, and a tenant's token got the wrong advice | Two tests of `security/restore.rs` failed in CI. | An admin may send fences with the right to append. Such a token's producer is renamed, so its pages of fences now are too. Otherwise the copy would have waited for them for ever. |
| The command still said that restored streams remember no producers | By reading its output | It says that they must begin new epochs. |

| Option for the keys | Why not |
|---|---|
| The record's salt | A stream forgets all but 64 salts, so an old record's key would change. |
| Its timestamp | A restore by prefix changes that. |
| **Its content** | Chosen. It costs a hash of each byte that such a feed sends, which was not timed. Two records with the same number and content in two histories still share a key. |

The first three have tests: `an_unfinished_copy_gives_no_claim_and_no_verdict_on_a_trim_beyond_its_records`, `a_record_that_follows_a_snapshot_does_not_get_a_discarded_ones_key` and `a_restore_that_refuses_its_original_leaves_no_note`.

## What held

| Tried | Seen |
|---|---|
| Killed restores by prefix of streams with 2,500 producers, with retries and an erasure between the runs | Each retry got 403, 404 or 503. The records were the same, as were 7,566 keys. |
| A copy that still awaited 12,000 fences went through a backup, a whole restore and a rebuild, and was then finished | It took no append until then. Afterwards all 12,000 retries got 403, and its offsets and keys held. |
| Running producers of the three clients, across a restore by prefix | They went on. `freshet append` stops, as after any deletion of its stream. |
| A node of 0.3.0 beside a new one, with each release's command through each node | The erased stream stayed away, and the new command warned. After `finalise-upgrade`, a backup of 0.3.0 gave fences. |
| The way back after `finalise-upgrade`, with killed restores | 0.3.0 served, verified, backed up and purged the restored cluster. |
| Three restores in a row, with an erasure in each cluster | None came back. A stale `--original`, a drill's and a stranger's were refused. |
| A later backup's objects damaged or lost in turn, without the original | Five of nine restores failed, and four left the erased stream out. |
| An erasure and a purge after `--as` | No object had the name, a record or a producer's ID. |
| The review's two scripts of late uploads, with the blanks | No harm |
| The review's chains of tools, and its backups beside a flood with kills | No wrong record or offset |

Those chains needed mending: `--original`, `--drill`, a new epoch after a restore by prefix, and a clean stop before a move. 0.3.0 demands that stop too.

## What is left

- **A wrong `--original` can still undo an erasure, with exit code 0.** A restored cluster was backed up by 0.3.0, which copies no notes. A restore from those backups then accepted the cluster before it as the original.
  That has since been fixed. Each restore begins a later era than its original's, so without notes another cluster passes only if its era is at least the backup's.
- **A prune can exit with 0 and leave erased records in the backups' place.** The review's `state_through_every_tool.py 3 prefix kill restore prefix purge` showed that in both of two runs, and once with 0.3.0.
  After an erasure, a purge and a backup, it gives a prune with `--keep 1` under half a second, and runs it again. One backup was then listed, a note under `backup-cuts/` was left, and about 25 objects still had dead records. No listed backup restores those.
  The likely cause, by reading: the killed prune had deleted the earlier backup's entry. While any cut note remains, a prune deletes only the objects of entries that it has itself expired.
  Why the note outlived a complete backup was not traced. A later backup that leaves no note, and then a prune, should remove the objects. [It has since been fixed](../decisions/cut-notes-name-their-objects.md).
- After a whole restore had left an erased fork out, its deleted source's name answered 410 for some seconds more. 0.3.0 does the same. One seed of the review's script counts that as harm.
- A restore that is killed during its rebuild takes about 40 s more in its next run.

## The replaced tests

Each was read beside the test that it replaced. None is looser.

| Commit | Verdict |
|---|---|
| `ef6cc846` | Stricter. The old test had made its copy by hand, which no import could reach. It did show what a copy from before version 3 still suffers, and no test shows that now. |
| `26d43383` | Stricter. The longer `reclaim_within` only keeps the run that is to be damaged. The old test was not wrong for an upgrade that began no era, which is now a known issue without a test. |
| `bb21ae54` | As strict. The old appends cannot be told from late retries. |
| `adc63c9f`, `8bdffbe3`, `ebed64a1` | As strict or stricter. Their edits should have had commits of their own. |
| `e3c3e539` | The same comparison, over more values |
| `2d0401f0` | Stricter. Its old false alarm can return. |
| `12ed0200`, `92c2fdb5` | As strict. The first still counts exactly. The second changes only set-ups, and its repair is still shown to be waiting. |
| `f9d956be`, `cac0da79` | Stricter. The old test of bug 314 invented an upload without a condition, and the new one replays the node's own. |
| `6ef65ed3` | Right. No input was found that tells any of the [eight pairs of histories](../decisions/true-limits.md) apart. The tests of bugs 211, 26 and 367 gain a bound or a report. That of the reboot looks at one stream, where the expected failure had looked at all. Bug 526 has no test. |
