# Bug 27: an empty cluster on a missing volume, and `adopt-copy` on a restarted original

Found in the review of `070fa5e` that listed bugs 1 to 78.

**A missing volume.** With its SQLite file and its directory both on a volume that is not mounted, a node created a new cluster, and served it empty.
A node keeps no other state, so by its own files this is exactly a first start. Only something outside can tell them apart.

The first fix looked for the volume in `/etc/fstab`, which no container has, and offered `--must-exist`. It left the default unsafe, because demanding a flag would
refuse first starts that worked. That is now the choice: a SQLite file that `--sql` names is created only with `--create`, and the look at `/etc/fstab` is deleted.
`freshet serve` without flags still needs no set-up. PostgreSQL needs no flag either, since its database does not vanish with a node's volume. `--must-exist` remains for those two.

Tests: `a_node_whose_database_and_bucket_have_both_vanished_creates_no_cluster` and `a_node_whose_cluster_must_exist_creates_none`.

**A restarted original.** `adopt-copy` knew the original database only by its claim, which a restart ends. With every node stopped, it paired the
original with the copy of the bucket. It now also refuses a database at one of the [recorded addresses](bug-12-copies-that-pass-for-the-original.md).

Test: `adopt_copy_takes_a_restarted_original_only_if_told_to`. Cost: moving a cluster to another bucket needs `--same-address`.

**An independent check.** Without their volume, `serve`, `verify` and both adoptions were refused, and made no file. `serve` without flags still begins a new cluster there, unless with `--must-exist`.
