# Bug 488: a directory's tag could come back on a file system with coarse times

**Found by** the review of `72a49042`, as row l-19 of its inventory.

**How it showed.** With times in whole seconds, a file that got an earlier version's inode and length within the same second had that version's tag. A stale `If-Match` then passed, which could replace a fence.

**The cause.** [The tag](../decisions/conditional-replacement.md) relied on a random fraction of a second, which such a file system drops.

**The fix.** If a file's time has no digits below a millisecond, its tag also has a hash of its first 4 KiB. A WAL object begins with its kind and slot, and an export's manifest with its checksum.

**The cost** is one more small read for each request on such a file system. Elsewhere a replacement opens the old file, where it only looked at it.

**The test** is `a_tag_does_not_come_back_on_a_file_system_that_keeps_only_whole_seconds`, which failed without the fix. It sets the times itself. No such file system was mounted.
