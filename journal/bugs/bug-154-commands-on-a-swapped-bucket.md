# Bugs 154 and 159: a rebuild, a backup and a prune believed a swapped bucket

Found by a trial, which attacked the fixes of [bug 26](bug-26-appends-to-a-swapped-bucket.md).

**How it showed.** The store's address came to lead to an empty bucket during a rebuild, which took every WAL for empty and exited with 0. All 200 acknowledged appends were gone (bug 154).
A backup lacked a whole WAL after a swap that covered its listing, and a prune deleted objects of a kept backup after one that covered a single request (bug 159).
A stream object or a backup's entry that went astray was not missed either.

**The cause.** Nodes look for their claim between a request and its repetition. The commands never looked, and took an empty listing for the truth.

**The fix.** Each command works through a handle on the store that has a *landmark*. The landmark is an object that only the right bucket has: a claim, `backup-source`, or a restore's first marker.
Every write is followed by a look for the landmark and a read-back. Every listing, and every read that finds nothing, is followed by that look and made again. The command fails if the landmark is missing, and still is a second later.
The rebuild's own read-back of its runs is deleted.

**The tests** are `a_rebuild_fails_if_the_bucket_is_swapped_for_good_before_a_log_is_read`, `a_rebuild_loses_nothing_if_the_bucket_is_swapped_for_a_put_and_its_read_back`,
and the five in `backups.rs` whose names have "swapped".

**The cost.** The commands make two more GETs for each PUT, and each listing twice. A backup needs the cluster's first claim.

**An old object of the same size** passed for the one that was written, since only its last byte was asked for. This was found by reading the code. With one PUT astray, `backup --recheck` succeeded and left a damaged stream object in the backup:
`a_recheck_mends_a_backup_though_its_store_was_swapped_for_one_put` failed before. A prune's note and a rebuild's fence had the same check. The commands now compare every byte. So they download all that they upload, and hold each object twice meanwhile.
Nodes still ask for the last byte, since they read back only keys that nobody else gives a body.

**What is left.** As for nodes, an address that leads to two buckets at once can pass. And what a brief swap *finds* in another cluster's bucket is believed, as far as its checksums hold.
Log buckets have their cookies, and their listings are not repeated.

**Attempts to break it.** Under random swaps, a trial saw no wrong success in 27 backups, 100 prunes, 21 rebuilds and 34 restores. But a prune whose DELETE of the expired entries went astray deleted their objects, and left them listed.
It now lists the entries again, and keeps whole any backup that is still there after three deletions. The test is `a_prune_leaves_no_gutted_backup_listed_though_its_store_was_swapped_for_one_deletion`.
