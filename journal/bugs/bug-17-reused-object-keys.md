# Bug 17: a cluster that was put back from a copy destroyed its earlier backups

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** A node's folder was copied, the cluster went on and was backed up, and the copy was put back. The next backup found other bytes under
its objects' keys, and "repaired" the earlier backups' objects.

**The cause.** The copy used the same node epochs again, and each epoch counted its objects from 0.

**The fix.** An epoch's serials begin at a random one of 2^40, so two histories share no key. A backup also demands that the cluster still has the last
claim that an earlier backup saw. That alone would not do: a history that was left without a restart of the database has no claim of its own.

**The test** is `a_cluster_that_is_put_back_from_a_copy_spoils_no_backup_of_the_history_that_it_left`, with and without such a claim.

**The cost.** An object's ID takes about four bytes more in a manifest or an extent, and its key ten. After a refusal, backups need a new place.

**Attempts to break it.** The original script finds no harm, and backups go on in a place that `070fa5e` began, also across a rebuild. The same copy did lose an
append through the log buckets: see [bug 6](bug-06-shared-log-folder.md).
