# Bug 59: abandoned commits ended a group

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** For a while, workers hung up before their commits were answered. From then on every commit got 409 "name another group".

**Cause.** Only every 64th commit wrote a snapshot, at the end of its own request. Abandoned commits were appended and never trimmed, and a stream of over
8 MiB was taken for one that is no group's.

**Fix.** A task of its own writes the snapshot, one at a time for each group on a node. It is started by every 64th commit, by any that finds 128 records, and
by any that fails or is abandoned. A read folds each chunk into the snapshot and frees it, so only records that no node wrote, or the lack of a snapshot,
count towards the 8 MiB. Groups that were refused already work again.

**Tests.** `a_groups_stream_stays_short_although_every_commit_is_abandoned` and `a_group_goes_on_however_long_its_stream_has_become`.

**Cost.** One more read of the group's stream for each snapshot. The 64th commit no longer waits for two more writes.

**Attempts to break it.** The original script found no harm. A review of the folding and of late snapshots found nothing that the fix has caused. No new test was written.
