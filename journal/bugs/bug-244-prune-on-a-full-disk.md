# Bug 244: a prune could not free a full disk

**How it showed.** A backup took the last block of its disk, and failed. `backup prune` then failed too, and so did every later backup.

**The cause.** A prune writes a note before it deletes anything, by which a running backup learns of it ([why](bug-16-slow-prune.md)). It cannot do without that.

**The fix** is a ballast, as nodes have. Each backup first makes it, unless the directory is still empty. A prune deletes it together with abandoned uploads, and makes it again at its end.
It has 1 MiB and not the nodes' 64, since the note takes one block.

**What is left.** A disk that was full before any backup of this release has no ballast, and another program may take the room in the moment before the note is written. Then some other file must go first.

**The test** is `a_prune_and_an_erasure_work_on_a_disk_that_has_no_block_left`.
