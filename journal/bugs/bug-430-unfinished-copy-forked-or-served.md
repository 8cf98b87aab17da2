# Bug 430: an unfinished copy could be forked, and is served empty after a move

**How it showed.** An independent test of the fixes found two gaps in the fix of [bug 348](bug-348-killed-overwrite-left-empty-forks.md). A stream that a killed `--overwrite` had left empty could be forked, and that fork stayed empty.
And after a move of the bucket, the stream answered 200 and took appends.

**The causes.** The step that adds a fork's reference did not ask whether the source's restore had ended. And the end of an era limits a copy's originals to what has been copied, so the head forgets how long it was to be.

**The fix.** That step now gets 503 as a read does, at no cost. `a_fork_that_a_killed_overwrite_has_left_empty_is_unavailable_until_the_next_run` shows it.

**The second gap.** At the end of an era, an unfinished copy now keeps its originals twice: cut to what has been copied, and whole with a *pending* tag. The latter count only as far as the restore has got, as all originals do in the copy's own era.
So the stream stays unavailable, and accepts its original's offsets once it is finished. No text can have a pending tag, so 0.2.0 passes over those, and no format changes.
`a_stream_that_a_killed_overwrite_has_left_empty_is_unavailable_in_a_restored_cluster_too` shows it.

**A later independent check.** After a killed overwrite, claims on the empty copies did not keep the next run from finishing. But a partly copied stream can still be forked short, and refuses its saved offsets with 404 (465).
