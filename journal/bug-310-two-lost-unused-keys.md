# Bug 310: two lost keys that were never used stop the shards

**Open.** **Found by** the review of `72a49042`, with its script `two_lost_unused_keys_stop_the_shards.py`.

**How it shows.** A dead node's shards answer 500 until a resume, which skips numbers though no record was lost.

**The cause.** The store holds just what it would if those keys had held both copies of an acknowledged batch. Only an upper bound on the WAL, kept outside the store, could tell the two apart, and every acknowledgement would have to wait for it.

**What has changed.** The reason for the stop now says when no record is known to be lost. That is no proof: the keys may have held the last acknowledged batch. `two_lost_unused_keys_stop_the_shards_and_a_resume_keeps_every_record` checks that, and failed without it.

**The test** is expected to fail: `two_lost_keys_that_were_never_used_stop_no_shard`.

**An independent trial** of the first fix. The shards still stop, as expected. The first wording said that nothing showed the keys were used, even of two damaged copies of an acknowledged batch.
