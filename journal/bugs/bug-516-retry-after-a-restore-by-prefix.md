# Bug 516: after a restore by prefix, a producer's first append is stored again

**Found by** an independent check of the inventory.

**How it showed.** A retry with counter 0 and no `Freshet-Last-Deletion` outlasted a backup and a restore. The restored stream then had its record twice. Later counters got 409.

**The cause.** A restore by prefix copied records, and left the rest of the head behind. Bugs [498](bug-498-loss-hides-a-restored-copy.md), [348](bug-348-killed-overwrite-left-empty-forks.md)
and [352](bug-352-offset-after-a-final-skip.md) had the same cause.

## The fix: the import brings the saved head

The import has a `SavedHead`, and its owner logs a second entry in the same batch. So no crash leaves a copy without these:

| Part | Replaces |
|---|---|
| A fence for each saved producer | Nothing |
| The names whose erasure deletes the copy | References that only the stand-ins had |
| The restore's goal: its producer, the saved tail, the closing, and whether fences are to come | A guess from the end of the first producer's last append |

A stream may have any number of producers. If some have rows of their own, all follow the import in pages of 1,000, before any further record. Until the last page, every other append gets 503,
since even 409 or 412 could deny an append that the saved stream had stored. A stream with a few producers and up to 1 MiB still takes one call.

## What a saved producer gets

| Option | Why not |
|---|---|
| Its saved state, so that a retry gets 204 | The manual has told producers to start again at counter 0. With the same epoch, each such append would be called a duplicate, and its record would vanish. |
| 403 up to the saved counter, and success for the next | It needs a new kind of producer's state. It would help only a producer that had stored nothing since the backup. |
| **403 for all of its epochs so far** | Chosen. It is the state that a claim leaves, so rows and their merging are unchanged. |

The holders of claims are not imported: their producer's ID names the old stream, which the copy refuses already. An earlier restore's producer is fenced like any other,
so an import now asks whether its producer has *appended*, and not only whether it is known.

## Before an upgrade is finalised

A node of 0.3.0 can read neither the call nor the entry. The command asks for the cluster's version, and before version 3 it warns and restores as 0.3.0 did.
A refusal was the other option. But an operator may need the restore because of the new release, and would have had to give up the way back to get it.
The older path costs one flag, since the copies that earlier releases have begun must stay readable in any case.

**That was reversed.** A warning leaves the wrong answer in place, so the command now refuses. An operator who must keep the way back can restore with 0.3.0's command, which does what the older path did.
The library keeps the flag, with which the tests make such copies.

## The cost

One more entry for each restored stream, and about 70 bytes in its head. A copy with ancestors repeats their names in each batch that changes it, as a fork does.

## What is left

- A stream that an earlier release has restored has no fences, and [cannot be given any](../decisions/what-earlier-releases-did-not-store.md).
- A client that answers 403 by taking a new epoch and sending the same records, as npm's `autoClaim` does, stores them again. It does so after any fence.

## The tests

`restore_model.rs` kills restores of random streams again and again, among restarts, erasures and other clients' appends. `a_producers_first_append_is_not_stored_again_in_a_restored_stream`,
`thousands_of_producers_stay_fenced_through_killed_runs_and_a_second_restore` and `a_restore_by_prefix_sends_no_saved_head_until_the_upgrade_is_final` have the single cases.
