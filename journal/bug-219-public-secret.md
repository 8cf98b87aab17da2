# Bug 219: the key that signs a restore's note was no secret

**How it showed.** Found by a tester. A token that may only read and append signed a record that voided the note of an unfinished `restore --overwrite`. The next run then deleted acknowledged appends, as in [bug 170](bug-170-forged-note.md).

**The cause.** The key was the nonce of the cluster's first claim. That is 0 in a cluster that `freshet restore` has made, and in any other it is the first ID that `/v1/map` publishes.

**The fix.** A backup gives its place 256 random bits, in `backup-secret`, unless it has them. The rest of the claim would have needed no new object, but its incarnation is a hash of times that can be searched for.

**The test** is `the_secret_of_a_place_for_backups_stays_and_follows_from_nothing_in_the_cluster`.

**The cost.** One more object, and a GET for each backup. A note that was signed before a place had its secret is refused afterwards, like a forged one. So is a note from another place with backups of the same cluster.
The fix caused bugs [227](bug-227-note-with-another-key.md) and [228](bug-228-verify-missed-the-secret.md).

## What is left

Until this release has taken a backup into a place, the key is the whole first claim. No client is told that, but it could be searched for, which nobody has tried.
A restore cannot make the secret, since it may only be allowed to read the backups. `the_secret_of_an_earlier_releases_backups_follows_from_nothing_in_the_cluster` is expected to fail.
