# Bug 206: a suspended overwrite deleted a later restore's note

**How it showed.** Found by a trial. A run of `restore --prefix --overwrite` was suspended after its last read of its note. Another run finished that restore, and a later restore was interrupted.
The first run then deleted that one's note, so its next run was a new restore, and deleted acknowledged appends.

**The cause.** [Bug 155](bug-155-suspended-overwrite.md) made the first writes of a note a compare-and-swap, but not the last.

**The fix.** The note is looked up before that read. Its deletion names that stream, and its last record also its length.

That left a later restore's note to be deleted if it was in the same stream, as after a run that had skipped streams or might not delete. A deletion cannot name a length.
So a run now voids and closes the note with one append, which can, and only then deletes it. A run that finds a closed, void note deletes it, and creates another.

A token that may not delete must not close the note, or no such token could write one again. So that append asks for a TTL in case it creates the stream, which it never does.
A TTL takes the right to delete, and without it the run only voids the note, as before.

A token that may not read the note could not tell its own from a later one. It now goes by the ID and the length that it left.

**The tests** are `an_overwrite_that_is_held_up_at_its_end_leaves_a_later_restores_note`, `a_held_up_overwrite_leaves_a_later_restores_note_in_the_stream_of_its_own`,
`a_held_up_overwrite_that_may_not_read_leaves_a_later_restores_note` and `no_restore_goes_on_without_a_note_because_a_killed_run_has_left_a_closed_one`.

**The cost.** Two or three more calls for each note. If a run is killed between the close and the deletion, a token that may not delete the note is refused until another has removed it.
A token that may not read is refused its `--overwrite` if any stream has the note's name.
