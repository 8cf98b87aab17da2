# Bug 306: after a rollback to 0.1.0, an export wrote every record again

**Found by** the review of `72a49042`.

**How it showed.** The scheduled `freshet export` of 0.1.0 ran on a directory that a later release had used. It added all records a second time, and exited with 0.

**Cause.** The migration to `_export.db` deleted `_export.json`. Release 0.1.0 takes a directory without that file for a new one.

**Fix.** Every export leaves a notice in `_export.json`, which 0.1.0 fails to parse, and quotes in its error. That covers directories that a later release has begun, too.

**Test.** `the_first_release_takes_no_directory_for_a_new_one`.

**An independent trial** of the first fix. The reproducer passes with 0.1.0's real export. 0.2.0 and this release took turns on one directory and on one bucket, and wrote nothing twice. A lost state is still refused.
