# Bug 19: `restore --prefix` revived, skipped and destroyed streams

Found in the review of `070fa5e` that listed bugs 1 to 78.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Streams and records that had expired before the backup came back, and replaced newer streams. | An expiry is logged only once somebody looks. | TTLs and retention are applied as of the backup's time. | `what_had_expired_before_the_backup_stays_away` |
| A second `--overwrite` said "restored before", and left a spoiled stream. | A duplicate append was taken for proof that the stream was as restored. | Each `--overwrite` has [an ID of its own](bug-92-second-overwrite.md). | `a_live_stream_is_replaced_only_on_request_even_if_it_is_empty` |
| `--overwrite` deleted a stream with a fork, which then kept the name. | It deleted without asking. | A new op deletes only a stream without forks, in one decision of its owner. | `a_live_stream_whose_name_a_fork_would_keep_is_not_deleted` |

**The cost.** One more op in binary batches. If a source and its fork are both
overwritten, the source may fail in the first run, untouched, and need a second.

**Attempts to break it.** The three original scripts find no harm, but the first two fixes caused bugs [94](bug-94-backup-clocks.md) and [92](bug-92-second-overwrite.md).
The second test had been loosened: it no longer demanded that a repeated `--overwrite` keeps a record that was appended after the first, which was bug 92.
It demands that again. `DeleteUnlessForked` needs the right to delete, and no relay or client repeats it after a doubt.
