# Bug 314: a late upload brought erased records back after a purge

**Found by** the review of `72a49042`. A node froze with a checkpoint's upload on its way. A stream was erased, a purge was confirmed, and the upload then landed. No reader was served from it, and the next sweep deleted it.

**The cause.** Uploads of runs, packs and stream objects had no condition, and a purge does not wait for a sealed node's requests.

**The fix.** A node [writes a blank](../../crates/storage/src/store/retrying/upload.rs), then passes its read barrier, and then replaces the blank with `If-Match`. The barrier shows that the blank is older than the node's recovery.
So a purge that does not wait for the node deletes the blank, and the upload can no longer land. No format changes.

**What the first trial had wrong.** It failed or hung in ten tests.

| The trial | Now |
|---|---|
| Looked for a notice under `seals/`. That is written on a best effort, and one slow key stopped all uploads. | The barrier asks the database, or else a WAL batch serves. It needs no request to the store as a rule. |
| Timed three requests as one PUT | The blank and the body are requests of their own. A body gets three attempts at its first key, and twice as many at each later one. |
| Stopped a rebuild, which uploads for sealed epochs | Commands upload as before. |

Two of its failures were tests that count PUTs exactly.

**A wrong guess:** that it was enough to retry a throttled replacement on its key. Against a store that takes one write a second for a key, the congestion controller took every upload for a sign of overload.
Such a throttle now makes uploads wait out that second, for a minute, and the controller does not see it.

**The cost.** Single runs of a development build, on a busy machine. The large records are `freshet-lab bench large --rate-mb-s 20 --duration 20s --streams 16 --record-size 1MB`.

| Load | Figure | Before | Blanks | Blanks that wait |
|---|---|---|---|---|
| One append a second, in a directory, for 90 s | PUTs under `runs/` for each checkpoint, which comes every 5 s | 1 | 2 | |
| Large records | PUTs a second | 63.9 | 72.4 | |
| The same, with `--key-writes-per-s 1` | MB not yet checkpointed at the end | 20 | 287 | 60, 99 |
| | Acknowledgements' p99, in ms | 600 | 427 | 1,632, 2,552 |

That p99 is mostly noise. Run side by side three times, release 0.3.0 had 1,375, 1,538 and 1,305 ms, and this build 1,489, 612 and 2,644. Checkpoints do lag more on such a store: 62 to 93 MB, against 42 to 51. At S3's price, a writer pays $2.60 a month more for its checkpoints, and $13 for each object a second that it uploads otherwise. A handoff takes two more round trips.

**Cheaper rules,** of which none was built:

| Option | Why not |
|---|---|
| Upload with `If-None-Match`, and fence a sealed node's next keys | Free as a rule, but a stream object's key has its stream in it, so nobody can predict it. The fences would stay for ever. |
| Confirm nothing for 15 minutes after a seal, since S3 and Azure refuse older signatures | Google's bearer tokens last an hour, and a directory has no limit. |
| Write blanks only once a purge has been requested | The upload is older than the erasure. |
| Encrypt each object with a key that only its commit records | It costs no PUT, and is the one to try next. But it changes the formats of tables, markers and backups. |

**A rebuild's uploads** have blanks too. Its check is that no marker has a later generation than its own claim. It costs a PUT and a listing for each object.

**The copy of a WAL's end** is on a failover's path, so a blank would not do:

| Option | Verdict |
|---|---|
| A blank, a check and the body, once the end is known | Two more round trips in every failover |
| A blank at the recovery's start, under a key for the whole WAL | No more round trips. But Google Cloud Storage and R2 take one write a second for a key, so their failovers would be a second longer. |
| A blank from the writer, when it opens its WAL | It needs the first option as well, for a blank that is lost. |
| **One key for each WAL, written with a condition, which the sweep empties and never deletes** | Chosen. It costs no round trip, and leaves one empty object for each sealed writer, as its ring leaves fences. |

Recoveries can end a WAL differently, so the object is a list of copies, to which a later recovery adds its own with `If-Match`. The sweep empties only a key that it finds. So a recovery writes it even without a batch to copy,
and a rebuild writes the fence for the WALs that it recovers. Release 0.3.0 looks for other keys, so this begins with the cluster's version 3.
Until then, a node that joins again still requests a purge if one has passed while it was sealed.

**A whole restore** was left out, and is [bug 811](bug-811-restore-copied-erased-records-in.md).

**The tests** are `no_upload_lands_after_a_confirmed_purge`, `no_copy_of_a_wals_end_lands_after_a_confirmed_purge`, `no_upload_of_an_overtaken_rebuild_lands_after_a_confirmed_purge`, `a_rebuild_fills_no_blank_that_has_landed_after_it_was_overtaken` and `a_node_fills_no_blank_until_it_knows_that_it_has_not_been_recovered_since`. The review's script `late_upload_outlives_a_confirmed_purge.py` finds no harm.
