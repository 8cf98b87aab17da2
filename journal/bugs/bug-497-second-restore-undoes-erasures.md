# Bug 497: a second whole restore undid the erasures that were made in the first

**Found by** an independent test of the operator's tools.

**How it showed.** A cluster is restored or moved, and its old bucket stays. A user is erased and a subject revoked in the new cluster. A further restore from the old backups brought both back, without a warning.

**The cause.** A restore [looked for erasures](bug-361-restores-undo-erasures.md) only in the bucket that was backed up, and took that for the latest word.

**The rule.** The operator names the cluster that served last, and the command refuses a name that it can show to be wrong.

- `--original` has no default. A bucket that a cluster has moved out of is, byte for byte, that of a stopped cluster, and `adopt-copy` has no access to it.
- Each restore leaves [a note](../../crates/storage/src/backup/succession.rs) with the backups, or fails. A cluster's bucket has the notes of all restores that it succeeds. The original must have every note that the backups have.
- `--drill` leaves no note with the backups, and marks its own bucket, which then passes for no original.
- A restored cluster is accepted as an original if it has the backup's seed. Its logs may have parted from the backups', so its records are appended to those, where a continuation's took their place.
- A restore by prefix into a cluster with another seed needs `--original` or `--without-original` too. That was left of bug 361.

| Option | Why not |
|---|---|
| Keep the default, and refuse only after a noted restore | It leaves the move. |
| Tell successors by their eras | A drill has a later era too, and eras do not say who descends from whom. |
| Read every restored cluster | A drill's erasures would delete real streams, and an old bucket could never be deleted. |
| Log each restore in `_freshet/erasures`, which is carried already | That log may be trimmed, and `--include-erased` does not carry it. |

The notes are under `backup-eras/`, since operators of 0.3.0 have let restores write there.

**The costs,** counted and not timed. Scripts need one more flag. A backup makes two more listings. A restore that was thrown away stops the next until its note is deleted.
Merged logs err towards refusing: if the restored cluster has compacted its settings, a suspension that it had lifted and forgotten can be in force again.

**What no command can know.** That the named bucket has been moved out of, or that its successor was restored from another place or by 0.3.0. A restore by prefix takes the running cluster that it writes to for the last, if that has the backup's seed.

**The tests** are `a_second_restore_undoes_no_erasure_of_the_first_restored_cluster` and its neighbours, and the random chains of `no_chain_of_restores_and_moves_undoes_an_erasure_or_a_revocation`.
