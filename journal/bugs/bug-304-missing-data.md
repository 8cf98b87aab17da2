# Bug 304: a node whose data was missing served a new, empty cluster

**How it showed.** Found by the review of `72a49042`. A node was restarted while `freshet-data/` was an empty mount point, or with a new PostgreSQL database and an empty bucket. It was ready, answered 404, and gave out number 0 again.

**The cause.** By the node's own state, that is a first start. The fix of [bug 27](bug-27-missing-volume-and-adopt-copy.md) covered only a SQLite file that `--sql` names, and its test had been narrowed to that. Nothing that we ship set `--must-exist`.

**The fix.**

- A `freshet-data/` without its database is refused, since a first start finds no such folder.
- A new PostgreSQL database is refused beside a store that is a directory, since that may be a missing volume too.
- `freshet init` creates a cluster and exits. A flag for the first start would have to be taken out again, and would be forgotten.
- The Debian package, the image and the chart run every node with `--must-exist`. The package has a unit for `init` that cannot be enabled, and the chart a Job that only an installation has.

**The tests** are in `testing/e2e/tests/serve/missing_data.rs` and `testing/packages`. `a_node_whose_default_folder_is_empty_creates_no_cluster_unless_told_to` fails without the fix. No container or pod was run.

**The cost.** A new installation of the package or the image takes one more command. A first start that is killed between making the folder and its database needs `freshet init`.

## PostgreSQL beside an object store

A node that was started by hand still created a cluster there. Now any node with a `--sql` refuses to, and `a_node_whose_postgresql_database_and_bucket_are_both_lost_creates_no_cluster`, which was expected to fail, passes.
That breaks scripts which begin a cluster as 0.2.0's manual says. They need `freshet init` once, and the refusal says so. A script that must also run earlier releases can set `FRESHET_CREATE=true`, which those ignore.
The review's scripts need that variable, but for `missing_data_gives_an_empty_cluster.py`, which finds no harm.

## What is left

Without any flag, a node also begins a cluster if `freshet-data/` is missing altogether. That is the README's first start.

**A later independent check.** An empty folder, an empty database file, a lost bucket, another cluster's bucket and the backups' place were all refused, also after init. But init with a used database and a mistyped store succeeded, which is [bug 478](bug-478-init-beside-a-mistyped-store.md). No chart or image was run.
