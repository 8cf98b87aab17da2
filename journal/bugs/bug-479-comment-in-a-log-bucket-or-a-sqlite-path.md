# Bug 479: a comment became part of a log bucket's prefix or a SQLite file's name

**Found by** an independent test of the operator's tools.

**How it showed.** systemd and Docker keep a ` # comment` at the end of a variable's value. A node then wrote its WAL under a percent-encoded prefix, and `init` made a file with the comment in its name.

**The cause.** Only `--store` and the backups' place were checked for one.

**The fix.** The same check covers `--log-store`, and a SQLite file that does not exist yet. A node that has had such a log bucket moves to the plain prefix at its restart, and its old WAL is still found.

**The test** is `a_comment_is_taken_for_no_part_of_a_sqlite_file_or_a_log_bucket`.
