# Bug 428: a move or a whole restore brought back expired streams

**How it showed.** An independent test of the fixes found it, in the first fix of [bug 397](bug-397-restore-expired-streams-in-use.md). Streams that had expired while out of memory answered 200 after a move or a restore.

**The cause.** The end of every era renewed each TTL that had not ended by the shard's last change. In a quiet shard that is the stream's own last append.

**The fix.** Only a restore renews, and it judges by the backup's time, which its marker has. A move loses no use.

**The cost.** If the backup's machine had a fast clock, a TTL that would have ended within that error is not renewed.

**The test** is `a_stream_that_expired_unseen_comes_back_with_no_restore_and_no_move`. The finder's script finds no harm.

**A later independent check.** The finder's script finds no harm with a move or a restore. But a whole restore loses streams whose TTL lapsed between the nodes' stop and the last backup (455).

**A later independent check.** Fifty streams that had expired while out of memory stayed gone after a move, and after a whole restore. Only the finder's cases were repeated.
