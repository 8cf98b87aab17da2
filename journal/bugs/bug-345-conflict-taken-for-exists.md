# Bug 345: after one 409, a rebuild left two clusters on one bucket

**How it showed.** Found by the review of `72a49042`. S3 answered the PUT of a rebuild's claim with 409 `ConditionalRequestConflict`. The old nodes then served stale reads, and acknowledged
appends that were lost. After the same answer in a restore, no backup could be taken.

**The cause.** Every 409 became `StoreError::Exists`, though S3 has stored nothing and asks for a retry. `take_bucket` then went on from the claim that it had failed to store, and so skipped a generation.
Running nodes look only at the generation after their own. The note of a used epoch, the notice of a seal, an export and the test of conditions believed such a refusal too.

**The fix** has three parts.

- A 409 is a failure, and so is retried, unless its code says that the object exists, as Azure's does.
- Claims, notes of epochs and notices are written by `RetryingStore::occupy`, which returns only after a success, or a read that finds an object.
- Each attempt of `take_bucket` follows the chain from its start. That also covers a claim that went to a swapped bucket.

**The tests** are in `crates/node/tests/cluster/conflicts.rs`, and `a_409_means_that_the_object_exists_only_if_its_code_says_so`. They fail without the fix. The stand-in store can now give that answer.
The review's scripts `rebuild_after_a_conflict_takes_a_live_bucket.py` and `restore_after_a_conflict_can_never_be_backed_up.py` find no harm.

**The cost** is one GET after a refusal of those writes.

**Not done.** A gap that 0.2.0 has already left in a chain is not filled.

**An independent trial** of the first fix. Both reproducers pass. With a fifth of all conditional writes answered 409, three nodes lost nothing through two pauses and a kill. The store check, exports, a backup, a restore and its backup all succeeded.
