# Bug 206: a suspended overwrite deleted a later restore's note

**How it showed.** Found by a tester. A run of `restore --prefix --overwrite` was suspended after its last read of its note. Another run finished that restore, and a later restore was interrupted.
The first run then deleted that one's note, so its next run was a new restore, and deleted acknowledged appends.

**The cause.** [Bug 155](bug-155-suspended-overwrite.md) made the first writes of a note a compare-and-swap, but not the last.

**The fix.** The note is looked up before that read. Its deletion names that stream, and its last record also its length.

**The test** is `an_overwrite_that_is_held_up_at_its_end_leaves_a_later_restores_note`.

**The cost.** One or two more calls for each note.

**What is left.** A deletion cannot name a length. So the note of a later restore is still deleted if it is in the same stream: the run in between has skipped streams, or may not delete.
`a_held_up_overwrite_leaves_a_later_restores_note_in_the_stream_of_its_own` is expected to fail. To close the note first would end that, and was not built: a token that may not delete it would leave it closed for all such tokens.
