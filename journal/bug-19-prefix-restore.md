# Bug 19: `restore --prefix` revived, skipped and destroyed streams

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Streams and records that had expired before the backup came back, and replaced newer streams. | An expiry is logged only once somebody looks. | TTLs and retention are applied as of the backup's time. | `what_had_expired_before_the_backup_stays_away` |
| A second `--overwrite` said "restored before", and left a spoiled stream. | A duplicate append was taken for proof that the stream was as restored. | After a duplicate, the stream's first and next number and its closing are compared. | `a_live_stream_is_replaced_only_on_request_even_if_it_is_empty` |
| `--overwrite` deleted a stream with a fork, which then kept the name. | It deleted without asking. | A new op deletes only a stream without forks, in one decision of its owner. | `a_live_stream_whose_name_a_fork_would_keep_is_not_deleted` |

The second test used to expect that `--overwrite` keeps a record that was appended after an earlier restore. It now expects that only without the flag.

**The cost.** One more op in binary batches, and an inspection for each stream that an `--overwrite` meets again. If a source and its fork are both
overwritten, the source may fail in the first run, untouched, and need a second.
