# Bug 151: one damaged object stopped a shard's compaction for ever

**How it showed.** Found by a trial, which attacked the read-backs of [bug 26](bug-26-appends-to-a-swapped-bucket.md). With one stream object lost, a compaction was abandoned 4,508 times in 175 s.
No damage was reported, runs piled up, and deleted records outlived `--reclaim-within`.

**The cause.** A rewrite that meets damage deletes what it has uploaded, and starts again around it. The read-back then missed those uploads.

**The fix.** They are taken off the lease's list when they are deleted.

**The test** is `a_compaction_that_has_uploaded_before_it_meets_a_lost_object_goes_on_around_it`. Without the fix it never ends.

**The cost.** None.

**Backoff.** The trial also saw that an abandoned compaction was retried at once. From the second in a row, its shard now waits 250 ms, and twice as long each time, up to a minute.
`a_compaction_whose_uploads_do_not_read_back_is_retried_with_backoff` counted 1,735 attempts in 45 s without that.
