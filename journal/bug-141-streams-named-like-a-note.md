# Bug 141: a stream whose name ended in `.unfinished-restore` was taken for a restore's note

**How it showed.** Found in a review of the fix of [bug 74](bug-74-restore-gaps-and-reruns.md). `restore --prefix` silently left such a stream out, and a live one made it refuse to run, and advise deleting that stream.

**The fix.** A stream is a note only if its first record also begins with a backup's time, as every note's does. No note is written into another stream.

**The test** is `a_stream_that_is_named_like_a_restores_note_is_restored_like_any_other`.

**The cost.** A token that is no admin's has one place for its note. If a live stream has that name, the run has no note and says so. If only the backup has one, that stream fails until an admin restores it.
