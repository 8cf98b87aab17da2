# Bug 208: a copy of `freshet-data/` accepted its original's later positions

**How it showed.** A trial copied the folder, went on with the original, and then went back to the copy. The original's feed position was accepted, and `export` left out three acknowledged records.

**The cause.** Positions are [signed with the cluster's life](bug-21-positions-after-a-restore.md), which only a command renewed. That folder needs none.

**The fix.** If the SQLite file has another [lineage](bug-12-copies-that-pass-for-the-original.md), the node that claims the bucket begins a new life.

**The test** is `a_copied_folder_refuses_the_originals_positions`.

**The cost.** A move to another file system is a copy too. So followers must start anew after it, and subscriptions are paused until their `PUT`s are repeated.

**What failed.** A trial restored only the SQLite file and ran `adopt-database`, which then began a new life too. That command now keeps it: `an_adopted_database_in_one_folder_with_its_bucket_keeps_the_positions`.
Each of the two tests fails when its own fix is undone.

**What is left.** A copy that was rebuilt or adopted, or had log buckets, kept its life too. Those now [begin an era](../decisions/eras-for-copies.md). Nothing tells a copy from its original if it has the lineage, as a snapshot of a volume does, or was taken before a lineage was recorded.
`a_snapshot_of_a_volume_refuses_the_originals_later_positions` is expected to fail.

A new life at each claim of the bucket was tried, whatever the lineage, and dropped: the original then refused its own positions after a restart. By reading, no check of today's positions can do better.
A snapshot is just what a crash at that moment would have left, both histories give out the same epochs, and a position has only epochs and times.
It would have to name a batch of each owner's WAL and its history, and the cluster would have to remember where each WAL ended. That changes both formats, and was not built.

**In the clients.** The TypeScript and Python feeds dropped a new record under an old number as a repeat. Their filters now keep the last timestamp, and fail with `rolled_back` on a repeat that is newer. The Rust client drops nothing.
The tests are named "a feed fails if a new record has the number of one that it has given". A feed without records, or a new one from a saved position, has no timestamp to compare.

**An independent check.** No feed or export took kills, pauses, partitions, skewed clocks, forks, a retention or `restore --overwrite` for a rollback, and all three noticed a real one.
A rollback can also revive a stream whose deletion a running TypeScript or Python feed has given. The filters now keep that stream's last timestamp, and fail if a record has an old number and a newer time.
A record under a number that the feed never gave is still dropped. That is [bug 279](bug-279-feed-after-an-undone-deletion.md).

## A bucket that is put back under its own name

Only a directory had a lineage. An object store's is now the time at which it got the first claim, which no node writes twice. Markers record it. A rebuild, `adopt-database`, and a start on a new incarnation of the database begin an era if it has changed.
The test is `a_bucket_that_is_put_back_under_its_own_name_refuses_only_the_later_offsets`, which fails without that.

It costs each start one HEAD, beside its claim. A start after a restart of the database also makes a listing and a GET. A store that changed an object's time by itself would end feeds' positions needlessly. None was tried for that.
It does not cover a snapshot, or a tool that leaves the unchanged claim alone.

## An attempt for snapshots

A snapshot is what a power loss would have left, so an action that is safe in both must follow every power loss. An offset is a function of the stream's ID, the era and the number. So with today's offsets, that action can only be a new era.

That was tried: a starting node began an era whenever it claimed the bucket for a new incarnation. Of the 93 tests of copies, pairings, rollbacks and restarts, `a_copied_folder_refuses_the_originals_positions` failed: the original refused its own position after its database had restarted.
Every power loss would then stop all groups and exports, and pause all subscriptions, until an operator came. By reading, it has further faults:

- A SQLite file keeps its incarnation in a snapshot, so there every start would need an era.
- Each era makes every shard [scan its heads](../decisions/eras-for-copies.md#an-independent-check) before it serves, which took one node 70 s for 16 million streams.
- A stream keeps 128 eras, so its saved offsets would be refused after as many starts.

**This is no proof that nothing can work.** An offset's last four digits are ignored, and three of them could hold a hash of the timestamp of the record before it. That would refuse 999 of 1,000 later offsets, and needs no era.
But every answer with an offset would have to carry that timestamp, a duplicate's acknowledgement too, and each resumed read would fetch one more record. That changes the producers' state, the peers' messages and the binary batch, and has not been tried.

## The fix for snapshots

[Offsets and positions now name their history](../decisions/offsets-name-their-history.md), and the test that was expected to fail passes. The guess above that the cluster would have to remember where each WAL ended was right, but it did so already.
