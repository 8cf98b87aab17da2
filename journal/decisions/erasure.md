# Erasure, and confirming it

**Status:** in use.

`freshet rm` said that a stream was gone while its text could be read through a fork. Nothing listed forks, and nothing told an
operator when deleted bytes had left the bucket. [The guide](../../docs/erasure.md) says what there is now.

## Erasing with forks

A source already names its forks, in its fork references, so showing them needed no new state.

| Option | |
|---|---|
| A job in the command log, which the coordinator runs | It finishes even if the client goes away. But the map would hold prefixes, which are names, and the token's rights would have to be stored with it. Not built. |
| Delete the forks first, then the source | A new fork can be made in between, and keeps the records. |
| **Delete the source first, in the relay, a page for each request** | A soft-deleted stream takes no new fork, and stays stored with its references until its last fork is gone. So the streams themselves are the job's state, and repeating the request resumes it. |

For that, the erasure's listing includes soft-deleted streams. Forks are deleted by ID, so a later stream of the same name is safe.
A pass takes about 1,000 references for each generation of forks, which bounds its memory and still always reaches a leaf.

The right to erase a source does not include its forks: that would let a stream's writer destroy what others have appended to
theirs. The answer names the streams that are kept for that reason.

## Confirming

| Option | |
|---|---|
| Search the bucket for the prefix | A checkpoint object stays while any shard refers to it, with the tables of other shards, whose places no manifest has any more. And the forks' names are not under the prefix. |
| Report a watermark from the manifests' times | It costs nothing, but rests on clocks, says nothing of orphans, and makes the operator wait for a day. |
| **A purge in three stages, in the cluster map** | It rests on commits and listings alone, and takes seconds on a small cluster. |

None of the others was built. Two details of the stages came from looking for ways in which a confirmation could be false:

- All shards checkpoint before any compacts. Otherwise a shard that is done can move to a node whose next checkpoint still has another
  shard's deleted records, and keep that object in the bucket.
- The last stage waits for every WAL object that it first saw, and not only for those below the trim point, since a later object may
  carry an earlier batch.

On three nodes with 200,000 streams, in a development build on a very busy machine, `freshet erase` deleted the 111,111 under one prefix in
19 s, and `freshet cluster purge` then took 17 s. Those are single runs.

While no purge runs, the cost is two tasks that wait for the map to change. Nothing was added to an append.

**What is bad about it.** A purge is for the whole cluster, and rewrites every shard that has had any deletion. At the target's
size that has not been run. An upload that a frozen node completes after the last listing is not seen.

`GET /purge` names the stage that a purge has reached:

| Stage | Ends when |
|---|---|
| `checkpoint` | Every shard has dropped the references of deleted forks, or narrowed them to what their own forks inherit, and its deletions are in committed runs. |
| `compaction` | Every shard has rewritten the runs, packs and stream objects that held deleted records, and a listing of its packs and stream objects has been cleared of all that nothing refers to. |
| `sweep` | A listing of the bucket, and of each log bucket that may hold a WAL, no longer has any of the WAL objects and unreferenced runs that the first such listing had. |
| `old_versions` | The bucket and the log buckets keep no old version, snapshot or soft-deleted object in `log/`, `runs/`, `packs/` or `streams/`. Most purges skip this stage. |
