# Bug 314: a late upload brings erased records back after a purge

**Found by** the review of `72a49042`. A node froze with a checkpoint's upload on its way. A stream was erased, a purge was confirmed, and the upload then landed. No reader is served from it, and the next sweep deletes it.

**The cause.** Uploads of runs, packs and stream objects have no condition, and a purge does not wait for a sealed node's requests.

**It is open.** One fix has had a trial. `RetryingStore::upload` first writes a blank to the key, then sees that its epoch has no notice in `seals/`, and then replaces the blank with `If-Match`.
A sweep that follows the seal deletes the blank, so the upload can no longer land. It covers runs, packs and stream objects, and changes no format.

In the trial 1,036 cluster tests passed, four did not end in time, and six failed: four of congestion, `a_large_stream_is_checkpointed_in_parallel_parts_that_no_compaction_copies` and `retention_deletes_whole_stream_objects_and_rewrites_none`.
None was traced. Before it can be kept:

- Some stores take only one write a second for a key. So the replacement must be retried on its own key, while an attempt that hangs must still move to a new one.
- The congestion controller must not time the three requests as one PUT.
- A slow key under `seals/` must not stop all of a node's uploads, and a rebuild must be able to upload for a sealed epoch.
- The copy of a WAL's end, under `progress/`, needs a fence too.

It doubles the PUTs of those objects, and adds two round trips to a handoff. These were only considered:

| Option | What it needs |
|---|---|
| Fence the keys | Conditional uploads, and keys that a sweeper can predict. A stream object's key has its stream in it. |
| Confirm nothing for 15 minutes after a seal, since S3 and Azure refuse older signatures | A node must sign no upload once it may have been sealed, though it goes on without the database. Google's bearer tokens last an hour, and a directory has no limit. |

**The time is now short.** A node that joins again [requests a purge](../crates/node/src/control/missed_purge.rs) if one has passed while it was sealed. So its late uploads stay for as long as a purge takes, and not until the next periodic sweep,
unless it dies first. That costs one more purge for each such return. `a_node_that_comes_back_after_a_purge_has_its_late_upload_purged` shows it. The first purge's confirmation is still wrong.

**The test,** which is expected to fail, is `no_upload_lands_after_a_confirmed_purge`. The review's script `late_upload_outlives_a_confirmed_purge.py` shows it on real nodes.
