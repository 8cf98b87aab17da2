# Bug 203: erased records stayed in a directory of backups

**How it showed.** A trial killed a backup into a directory. After an erasure, a purge, more backups and prunes, the records were still in `.freshet/staging/`.

**The cause.** Only nodes deleted the files that a dead process had been writing, and no node opens that directory.

**The fix.** `backup prune` deletes them. A file that is being written is locked, and stays.

**The test** is `a_prune_deletes_what_a_killed_backup_was_writing_to_a_directory`.

**The cost.** None.
