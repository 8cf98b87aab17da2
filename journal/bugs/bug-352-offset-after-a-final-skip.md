# Bug 352: a restored stream refused the offset after its last skip

**How it showed.** The review of `72a49042` found it. After a resume, a stream that `restore --prefix` had brought back answered 404 to a reader that had caught up.

**The cause.** A copy accepts its original's offsets as far as the restore's producer has got, and a skip has no producer.

**The fix.** If [only skipped numbers](bug-346-skipped-numbers-counted-as-records.md) lie between that point and the original's end, the copy accepts offsets up to its own end.

**The cost.** None.

**The second fix.** If a salvage had lost the original's very last records, the copy still refused the offsets among and after those. Now that its head has [the restore's goal](bug-516-retry-after-a-restore-by-prefix.md),
nobody else appends before the original's end, so the copy accepts offsets as far as it has got. The test is `a_copy_takes_no_append_between_its_skips_and_accepts_the_offset_after_the_last`.

**The test** is `a_restored_stream_accepts_the_offset_after_its_last_skip`. The review's script finds no harm.

**An independent trial** of the first fix. Read the fix and reran the script, which finds no harm.
