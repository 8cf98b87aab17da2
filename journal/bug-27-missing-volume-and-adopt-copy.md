# Bug 27: an empty cluster on a missing volume, and `adopt-copy` on a restarted original

Found in the review of `070fa5e` that listed bugs 1 to 78.

**A missing volume.** With its SQLite file and its directory both on a volume that is not mounted, a node created a new cluster, and served it empty.
A node keeps no other state, so by its own files this is exactly a first start. Only something outside can tell them apart. So a node now refuses
to create a SQLite file below a mount point that `/etc/fstab` lists and that is not mounted. Where there is no such table, as in a container, `--must-exist`
says that the cluster has been created. Without either, the two cases stay the same. Demanding a flag for every first start would refuse what works.

Tests: `no_cluster_is_created_on_a_volume_that_fstab_lists_and_that_is_not_mounted` and `a_node_whose_cluster_must_exist_creates_none`.
What is left is `a_node_whose_database_and_bucket_have_both_vanished_creates_no_cluster`, which is expected to fail.

No fix is possible for that. In one history nothing has ever run, and `freshet serve` must create a cluster with no set-up. In the other the volume is missing, and it must refuse. The flags, the files and the mounts
are the same in both. Only a note that an earlier run had left elsewhere on the machine could differ. But nodes keep no disk state, and a new container would not have the note.

**A restarted original.** `adopt-copy` knew the original database only by its claim, which a restart ends. With every node stopped, it paired the
original with the copy of the bucket. It now also refuses a database at one of the [recorded addresses](bug-12-copies-that-pass-for-the-original.md).

Test: `adopt_copy_takes_a_restarted_original_only_if_told_to`. Cost: moving a cluster to another bucket needs `--same-address`.

**Attempts to break it.** The only test of `/etc/fstab` was of the table's parser, and passed with the check switched off. The test above starts a real node with a table
of its own, and fails without the check.
