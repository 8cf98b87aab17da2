# Bug 219: the key that signs a restore's note was no secret

**How it showed.** Found by a trial. A token that may only read and append signed a record that voided the note of an unfinished `restore --overwrite`. The next run then deleted acknowledged appends, as in [bug 170](bug-170-forged-note.md).

**The cause.** The key was the nonce of the cluster's first claim. That is 0 in a cluster that `freshet restore` has made, and in any other it is the first ID that `/v1/map` publishes.

**The fix.** A backup gives its place 256 random bits, in `backup-secret`, unless it has them. The rest of the claim would have needed no new object, but its incarnation is a hash of times that can be searched for.

**The test** is `the_secret_of_a_place_for_backups_stays_and_follows_from_nothing_in_the_cluster`.

**The cost.** One more object, and a GET for each backup. A note that was signed before a place had its secret is refused afterwards, like a forged one. So is a note from another place with backups of the same cluster.
The fix caused bugs [227](bug-227-note-with-another-key.md) and [228](bug-228-verify-missed-the-secret.md).

## The second fix deleted the first

A place with only an earlier release's backups still had a key that could be searched for, and a restore could not make a secret, since it may only be allowed to read the backups.
The signatures had by then needed five fixes (170, 204, 219, 227 and 228), all because a note could lie among the users' streams.

Now `restore --prefix` needs an admin's token, and notes lie only under `_freshet/restores/`, where no other token can write. The signatures, the secret, notes under the prefix,
unreadable notes and restores without a note are gone, with their tests. It costs tenants the ability to restore by themselves. But whoever reads the backups reads every tenant's records, so that was never a tenant's task.

**The tests** are `a_token_that_cannot_keep_a_note_restores_nothing_and_leaves_nothing` and `no_token_but_an_admins_voids_a_note_or_forges_one`.

**An independent check.** On a real node a tenant's token could neither restore nor link forks, nor erase the erasure log.
