# Bug 227: a restore passed over a note that was signed with another key

**How it showed.** Found by a tester who attacked the fix of [bug 219](bug-219-public-secret.md), which caused it. Twice an overwrite deleted appends that had been acknowledged since an unfinished one began.

- A cluster had two places for backups. A run from one saw only its own old note of skipped streams, behind which a run from the other had noted its restore.
- A place got its secret during a restore. A token that may only append then voided the note.

**The cause.** A record with another key counts as untrusted, and one untrusted record could displace another.

**The fix.** An untrusted record displaces none. So a note that tells of any restore with another key stops the run, which names it.

**The tests** are `no_unsigned_record_voids_a_note_that_was_signed_with_another_key` and `no_restore_is_noted_behind_records_that_would_hide_it_from_another_place_for_backups`. Both fail without the fix.

**The cost.** Such a note must be removed even if its restore has finished, as when it had skipped streams, or its token could not delete it. An admin's notes are not signed, and are not affected.
