# Bug 515: after a short pause, a held append brings an erased stream back

**Found by** an independent check of the inventory. A node paused for under 8 s with a plain append in its socket. The stream was erased meanwhile, and the node then created it again with that record.

**The cause.** A woken node refuses deletions after any pause that it notices, but other changes only after one of 8 s.

**The fix.** For 2 s after any pause that it notices, a node refuses what may create or delete a stream and names no last deletion. That is a `PUT`, a fork, an append that creates, such an item of a batch, a subscription's `PUT` and a group's commit.
Freshet's clients name a last deletion. The check comes after the body, which may be what the socket has held. A batch's deletions had the same gap, and are covered too.

**Not chosen.** Refusing every append would make a stock producer drop its records. Turning an append that creates into a plain one would spare existing streams the 503, but needs each item's answer rewritten.

**What is left.** A node notices no pause of under 1.8 s, and nothing that a proxy holds. An unanswered request without a condition may take effect later.

**The tests** are `an_append_that_may_have_waited_out_a_short_pause_brings_no_erased_stream_back`, and `after_a_short_pause_only_what_may_create_or_delete_without_a_last_deletion_is_refused`. The rule has not been tried under load.

The refusal for age has since given way to [a check at the owner](../decisions/late-changes.md), and its tests to that check's model.
