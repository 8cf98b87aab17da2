# Bug 309: a forgotten write beside a lost key drops a batch in silence

**Found by** the review of `72a49042`, with its script `forgotten_write_beside_a_lost_key_is_silent.py`.

**How it shows.** A node dies just after an append. The store forgets one of the batch's objects, and loses the other's key. The record is gone, and nothing reports it.

**The cause.** A sealer excuses one hole in its final window. The store then holds just what it would if one unused key had been lost, which must not stop a shard.

**The fix** is [a witness outside the store](../decisions/witness-outside-the-store.md), which also has the cost.

**The test** is `either_witness_shows_a_forgotten_write_beside_the_lost_key_of_the_other_copy`.

A writer with peers [now waits for one](../decisions/named-witnesses.md): `a_forgotten_write_beside_the_lost_key_of_the_other_copy_hides_no_acknowledged_record`.

**What is left** is a writer that is alone and without its database, or whose witnesses forget too.
All that survives is then the same as if the writer had died before the append, and the store had lost one unused key. To report that would break the promise that any one WAL object may be lost.
[The proof](../decisions/witness-outside-the-store.md#what-stays-impossible) runs as the test `a_forgotten_write_and_a_lost_key_leave_what_one_lost_unused_key_would`.

**A later independent check.** Its script ends in a report, with no short read and no number used again.
