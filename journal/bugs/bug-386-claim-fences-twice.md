# Bug 386: a relay repeats a claim in a failover, which then fences a successor too

**Found by** the review of `72a49042`.

**How it showed.** The owner died with a claim in its WAL, and the claim's node paused. A successor claimed the stream. When the node woke, the earlier claim fenced the successor.

**The cause.** `Op::is_repeatable` held for a claim, so the relay sent it to the new owner, which cannot recognise it.

**The fix.** A claim is sent again only if the dead owner's WAL shows that it was not made. That covers a claim with a condition too, whose second copy was refused for the first one's epoch, as if nothing had been done.

**Its cost.** A claim in flight at a failover can end as `unknown`. Freshet's clients then repeat it with its condition.

**The test** is `a_claim_that_was_stored_unheard_is_neither_denied_nor_made_again`.
The review's script `one_claim_fences_twice_in_a_failover.py` now shows no harm.

**An independent trial** of the first fix. The script shows no harm, and 226 claims through node faults fenced rightly.
