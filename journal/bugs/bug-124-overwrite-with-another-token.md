# Bug 124: with other rights, the `--overwrite` that a restore advises deleted later appends

**How it showed.** Found by a trial, which attacked the fix of [bug 92](bug-92-second-overwrite.md). A run restored 19 streams and skipped one, clients appended, and the advised
`--overwrite` replaced all 20. `070fa5e` does that with any token.

| The tokens | Cause | Fix |
|---|---|---|
| The first may only append, and the second may write | Their producers have different namespaces, so the second run did not know the first's streams. | Bug 92's survey goes by IDs. The 19 are newer than the restore, and are skipped. |
| The second may not read | It took the 403 for the absence of a note, and wrote over it. | Creating the note shows that it exists. `--overwrite` is then refused, and a plain run leaves the note alone. |
| The first is an admin's, and the second is not | An admin's note is where no feed of the prefix shows it, and so where no other token can look. | None. Such an `--overwrite` is a new restore, and does what the flag says. The advice and [the manual](../../docs/backups.md#bringing-back-some-streams) were wrong, and now say to go on as an admin. |

**The test** is `the_overwrite_that_a_restore_advises_keeps_later_appends_whatever_the_tokens_rights`, which fails without the fix.

**The cost.** A token that may not read cannot go on with an `--overwrite` that was interrupted. A later run takes one more call.

**Attempts to break it.** A trial lost nothing with a token that may only append, or one that may not read. An admin's run followed by another token's replaced all 19 streams, as the manual now says.
