# Bug 204: the signed records of a restore's note could be replayed

**How it showed.** Found by a trial. A token that may read and append copied a record of an earlier note into a later one, and so voided that. The next run of the overwrite deleted acknowledged appends.
A copy of a whole note made an overwrite replace nothing, and succeed.

**The cause.** [The signature](bug-170-forged-note.md) covered the note's name, but not which stream of that name it was.

**The fix.** It covers the stream's ID. That is known only once the stream exists, so a note is created void, and its first text is appended.

**The test** is `the_signed_records_of_a_deleted_note_count_for_nothing_in_a_later_one`.

**The cost.** One more call for each restore. Notes have version 2, and a signed one of version 1 is refused like a forged one. A run that is killed between the two calls leaves a void note,
which a token that may not read it must remove before an overwrite.
