# Bug 310: two lost keys that were never used stop the shards

**Open.** **Found by** the review of `72a49042`, with its script `two_lost_unused_keys_stop_the_shards.py`.

**How it shows.** A dead node's shards answer 500 until a resume, which skips numbers though no record was lost.

**The cause.** The store holds just what it would if those keys had held both copies of an acknowledged batch.

**Why no fix is possible.** [A witness](../decisions/witness-outside-the-store.md) gives a lower bound, and this needs an upper one. Take two histories that are the same up to the writer's last heartbeat.
In one the writer dies then, and the store loses its next two keys. In the other it is first cut from the database and its peers, acknowledges an append 200 ms later, as it must in an outage of the database,
and dies. The store loses the same two keys, which held that batch. The store, the database and the peers are the same in both. To serve the first is to lose an acknowledged record of the second in silence.
[The proof](../decisions/witness-outside-the-store.md#what-stays-impossible) runs as the test `two_lost_unused_keys_leave_what_two_lost_copies_would`.

A writer could store a notice before it acknowledges without a witness, and a recovery take the lack of one for an upper bound. But the loss of that notice with the two keys would then be silent,
where today no number of lost objects is. A crash of the database can also take a heartbeat back. So that would trade a safe stop for a wrong answer, and was not built.

Since [named witnesses](../decisions/named-witnesses.md), that proof holds only for a writer that is alone. [A fix for the others](../decisions/older-stops-that-stay.md#two-lost-unused-keys) is not built.

**What has changed.** The reason for the stop says that nothing can tell whether the keys held records. It once said that no record was known to be lost, which was as true of the second history, and invited a resume
in place of a repair. `two_lost_unused_keys_stop_the_shards_and_a_resume_keeps_every_record` checks the words.

**The test** is expected to fail: `two_lost_keys_that_were_never_used_stop_no_shard`.

**An independent trial** of the first fix. The shards still stop, as expected. The first wording said that nothing showed the keys were used, even of two damaged copies of an acknowledged batch.
