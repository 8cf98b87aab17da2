# Bug 414: a comment after `FRESHET_STORE` became part of the place

**How it showed.** Found by the review of `72a49042`. systemd and Docker keep ` # comment` in the value of a variable, so a cluster began under a prefix or in a directory that ended in the comment.

**The fix.** A bucket's name or a new directory with ` #` is refused. A new prefix with it is refused by the fix of [bug 354](bug-354-encoded-prefixes.md). A cluster that is there already still opens.

**The test** is `a_comment_is_taken_for_no_part_of_a_bucket_a_prefix_or_a_directory`, which fails without the fix.

**A later independent check.** A comment after a space or a tab was refused for the backups' bucket, prefix, directory and file URL. A prefix with a trailing space, and a directory with a trailing carriage return, are still taken.

**A later independent check.** Comments after a bucket, a prefix and a directory were refused, also behind a tab. One after `FRESHET_LOG_STORE` is still accepted, and one after an SQLite path becomes part of the file's name. No record was lost.
