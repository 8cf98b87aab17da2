# Bug 607: a restored group never heard of the streams that were left out as erased

**Found by** the review of `d26fb34c`.

**How it showed.** After a whole restore, a worker's copy kept the erased streams, if any shard had moved before the backup.

**Cause.** The restore logged each deletion in the epoch after its own shard's. A position claims the epochs up to the newest of any shard.

**Fix.** The epoch follows every shard's and the position of the command log. It stays in the shard's era: a first attempt did not, and changed the offsets in the backup of a copy that was just starting. The forks that a backup leaves out had the same fault, and have the same fix.

**Cost.** None.

**Test.** `a_restored_group_hears_of_the_streams_that_were_left_out_as_erased`.
