# Bug 141: a stream whose name ended in `.unfinished-restore` was taken for a restore's note

**How it showed.** Found in a review of the fix of [bug 74](bug-74-restore-gaps-and-reruns.md). `restore --prefix` silently left such a stream out, and a live one made it refuse to run, and advise deleting that stream.

**The first fix.** A stream was a note only if its first record also began with a backup's time, as every note's does. No note is written into another stream.

**The test** is `a_stream_that_is_named_like_a_restores_note_is_restored_like_any_other`.

**The cost.** A token that is no admin's has one place for its note. If a live stream has that name, the run has no note and says so. If only the backup has one, that stream fails until an admin restores it.

**The second fix.** A trial showed that a user's stream whose first record began with a time to the millisecond was still taken for a note. It blocked the run, and once deleted was silently left out.
Now a note's records have the header `freshet-restore-note`, and their text decides nothing. A note under `_freshet/` needs none. The test is
`a_stream_with_the_name_and_the_text_of_a_restores_note_is_restored_like_any_other`.

The cost falls on the notes that earlier builds wrote for tokens that are no admin's, which cannot be told from a user's stream. One that begins with the time of the run's own backup still counts, so that
such a restore can be finished. No test covers that. Any other is taken for a user's stream: it stops no run from another backup, and comes back from a backup that has it.
