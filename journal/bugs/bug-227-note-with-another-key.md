# Bug 227: a restore passed over a note that was signed with another key

**How it showed.** Found by a trial that attacked the fix of [bug 219](bug-219-public-secret.md), which caused it. Twice an overwrite deleted appends that had been acknowledged since an unfinished one began.

- A cluster had two places for backups. A run from one saw only its own old note of skipped streams, behind which a run from the other had noted its restore.
- A place got its secret during a restore. A token that may only append then voided the note.

**The cause.** A record with another key counts as untrusted, and one untrusted record could displace another.

**The fix.** An untrusted record ends no restore, and a record of skipped streams does not hide one. So a note that tells of any restore with another key stops the run, which names it.
At first an untrusted record displaced none at all. Another trial then hid a restore behind a record of skipped streams, both a forged one and, for an earlier build's restore, a genuine one.

**The tests** are `no_unsigned_record_voids_a_note_that_was_signed_with_another_key`, `no_restore_is_noted_behind_records_that_would_hide_it_from_another_place_for_backups`
and `no_record_of_skipped_streams_hides_a_later_restore_with_another_key`. Each failed before its part of the fix.

**The cost.** Such a note must be removed even if its restore has finished, as when it had skipped streams, or its token could not delete it. An admin's notes are not signed, and are not affected.
