# Bug 170: a token that may only append could void or forge a restore's note

**How it showed.** A review suspected it, and a test confirmed it. The note of a token that is no admin's lies under the prefix. Another token appended `finished` to it, so the next run of the overwrite
was a new restore, and deleted what clients had appended since the first. A made-up note could also give an admin's run its ID and its survey.

**The cause.** Whatever was in a note was believed.

**The fix.** Each record has an HMAC of the note's name, its number and its text. The key is in the place for the cluster's backups, and since [bug 219](bug-219-public-secret.md) no client can know it.
An unsigned record [ends no restore](bug-227-note-with-another-key.md). If it would matter otherwise, the run fails before it changes anything, and names the note. An admin's note needs no signature.

Such a note is not ignored, since it may be from a restore of another cluster's backups, or from an earlier build. So a forger can still hold up a restore of its own streams, or of a wider prefix, until the note is removed or the token revoked.

**The test** is `a_token_that_may_only_append_neither_voids_a_note_nor_forges_one`.

**The cost.** One more GET for each run. An unfinished restore of an earlier build's, with a token that is no admin's, must be finished by that build or given up.
