# Bug 307: one lost WAL object lost acknowledged records

**Found by** the review of `72a49042`, with its scripts `one_lost_wal_object_loses_a_large_batch.py` and `one_lost_wal_object_after_a_slow_spell.py`.

**How it showed.** A node died, and the store lost one object. If its batch had over 2 MiB, or the store had lately been slow, the records were gone and the shards stopped.

**The cause.** A batch was also durable once a second object *stated* that it had landed. Whether it got a second copy was left to the limits on carry.

**The fix.** `WriterProtocol::cut` itself puts each batch that lacks a copy into the next object, and only two landed copies make a batch durable. The limits now govern only spare copies.
A spoiled slot takes its copies back, so later objects make up for them. An object states no more than the durable prefix, since a stated batch with one copy would let one loss stop the shards.
No format changes, and readers still honour what 0.2.0's objects state. A full batch has 6 MiB instead of 12, so that an object with two is as large as before.

That deleted the durability by statement, the reserved last slot, the writer's "stranded" state, the exception for batches under 2 KiB, and both mechanisms of [bug 277](bug-277-one-copy-after-a-slow-spell.md).

**The cost.** A WAL in one bucket always sends twice its records' bytes. A healthy store with small batches got more than that already. Large batches and narrow stores did not, so their log's ceiling halves. The throughput with large records was not measured.
In `freshet-lab chaos short-store --variant too-narrow --size small --clients impatient`, 0.51 of the due appends were accepted, against 0.57 with 0.2.0 (one run each, on a busy machine, a dev build against a release).

On a very narrow store, [patient appends now reach their deadline sooner](bug-445-patient-appends-on-a-narrow-store.md).

**The tests** are `a_batch_beyond_the_limit_on_carry_outlasts_any_one_of_its_objects`, `every_batch_has_two_copies_during_and_after_slow_spells_and_on_a_narrow_store` and
`a_busy_writer_without_carry_makes_up_for_the_copies_that_lost_keys_have_refused`. Each failed without the fix. The model now finds no gap after any one fault, whatever is carried. Both scripts give `harm: 0`.

**An independent trial** of the first fix. Both scripts give 0. Beside a node of 0.2.0, four kills that each lost a recent WAL object, and two pauses, lost none of 3,119 acknowledged appends, 29 of them of 3 MB.
