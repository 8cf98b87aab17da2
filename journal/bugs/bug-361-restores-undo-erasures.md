# Bug 361: restores brought back erased streams and revoked tokens

**How it showed.** The review of `72a49042` found four ways, none of which gave a warning.

| What came back | The cause | The fix |
|---|---|---|
| A stream that was erased after the latest backup | A new cluster read only the backups' logs. | A whole restore also cuts the log's shard in the original's bucket, into memory. If it cannot, it fails unless the operator gives `--without-original`. |
| A revoked token | Nothing carried revocations over. | The new cluster gets the later records of `_freshet/tenants`, from the latest backup and the original. It gets those of the erasure log too, or a restore by prefix would bring the streams back after all. |
| A deleted stream under an erasure that begins with `after` | Such a page [logged no prefix](bug-271-late-erasure-hides-newer-streams.md). | It logs its range, as a trie of marks. |
| A copy that `--as` has made | Nothing linked it to its original's name. | It is linked as a restored fork is, to the old names of its ancestors too. |

**What was weighed.**

- To carry over only revocations would need the settings' JSON in `storage`, and a rule for a suspension that has been lifted since. So limits are carried over too.
- To refuse an `after` that no page has given would break programs that divide a prefix between them.
- Any record of a range lets a guess be compared with its start. So a page that follows on from an erased one logs no range: a full page leaves a mark of its last name, and the next plan looks for that in the last 32 records.

**The costs,** counted and not timed.

- A restore after the loss of the bucket needs a flag that 0.2.0 did not. If the store is silent, it says so after 15 s.
- An erasure of a spoiled original deletes the recovered copy too.
- `--as` takes a stand-in and two links for each stream. A later page of an erasure takes two more reads of the log.

No format has changed, since 0.2.0 passes over marks of a new kind. Its nodes would refuse a plan with a range, so ranges are logged only from the cluster's version 2 on.

**What is left.** Since [bug 497](bug-497-second-restore-undoes-erasures.md), `restore --prefix` into another cluster reads the original's bucket too. Nothing records the erasures of 0.1.0, or the copies that 0.2.0 made with `--as`.

**The tests** are in `erased_in_backups/since_the_latest.rs`, and `an_erasure_that_begins_after_a_name_keeps_the_deleted_streams_behind_it_out_of_a_restore` and `an_erasure_deletes_the_copies_that_restores_have_made_under_other_names`.
The review's script `restores_undo_erasures_and_revocations.py` finds no harm.
