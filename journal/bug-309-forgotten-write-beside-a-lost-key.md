# Bug 309: a forgotten write beside a lost key drops a batch in silence

**Open.** **Found by** the review of `72a49042`, with its script `forgotten_write_beside_a_lost_key_is_silent.py`.

**How it shows.** A node dies just after an append. The store forgets one of the batch's objects, and loses the other's key. The record is gone, and nothing reports it.

**The cause.** A sealer excuses one hole in its final window. The store then holds just what it would if one unused key had been lost, which must not stop a shard.

**A way to fix it** is the witness of [bug 7](bug-07-silence-of-a-listing-or-a-bucket.md). The review's trial of that had the loss reported.

**The test** is expected to fail: `a_forgotten_write_is_noticed_beside_the_lost_key_of_the_other_copy`.
