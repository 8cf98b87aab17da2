# Bug 27: an empty cluster on a missing volume, and `adopt-copy` on a restarted original

**A missing volume.** With its SQLite file and its directory both on a volume that is not mounted, a node created a new cluster, and served it empty.
A node keeps no other state, so by its own files this is exactly a first start. Only something outside can tell them apart. So a node now refuses
to create a SQLite file below a mount point that `/etc/fstab` lists and that is not mounted. Where there is no such table, as in a container, `--must-exist`
says that the cluster has been created. Without either, the two cases stay the same. Demanding a flag for every first start would refuse what works.

Tests: `a_file_is_refused_only_below_a_listed_volume_that_is_not_mounted` and `a_node_whose_cluster_must_exist_creates_none`.

**A restarted original.** `adopt-copy` knew the original database only by its claim, which a restart ends. With every node stopped, it paired the
original with the copy of the bucket. It now also refuses a database at one of the [recorded addresses](bug-12-copies-that-pass-for-the-original.md).

Test: `adopt_copy_takes_a_restarted_original_only_if_told_to`. Cost: moving a cluster to another bucket needs `--same-address`.
