# A recovery copies the last acknowledged batch, although a witness knows of it

**Status:** in use.

**The problem.** A recovery copies the batches that it does not know to be durable. [Witnesses](witness-outside-the-store.md) made the last acknowledged batch known, so it was no longer copied, and the test that it
outlasts both of its objects was limited to a WAL without a witness. The review of `68a9f1c4` listed that as loosened. With a witness the test failed: the loss was reported, and the shard stopped.

| Option | Verdict |
|---|---|
| Leave it. Two lost objects are beyond the promise. | A WAL with a witness would withstand less than one without. |
| Begin two batches earlier, and commit that as the first copied batch | Until a new owner's marker is stored, backups and rebuilds take that number for the durable prefix. They could miss the loss of an acknowledged batch. |
| Begin two batches earlier, and keep the committed number and the copy's key | **Chosen.** A replay uses the earlier batches of the copy only where the WAL has lost them. |

Release 0.3.0 refuses a copy that has more than its key names, so this waits for the cluster's version 3.

**The cost.** A recovery reads up to two more keys, and its copy has up to two more batches. A replay always asks for the copy, beside its first reads. The loss of the last batch is now found by the recovery, and not by a new owner.

**The test** is `the_last_batches_of_a_wal_outlast_their_objects_once_they_have_been_served`, with its twin without a witness.
Three other tests had to follow. One waited for a recovery's commit in spite of such a loss. Two deleted a WAL and not its copy, which in some seeds now had all that the shard needed.
