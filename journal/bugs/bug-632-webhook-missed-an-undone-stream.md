# Bug 632: a webhook missed an undone stream's records

**Found by** the review of `d26fb34c`.

**How it showed.** A stream was deleted before the receiver read it, and was back before the receiver answered. No later wake had those records.

**Cause.** The feed joined the deletion into the undo, and the link of the same ID was only extended. The polls of a named stream had the same fault.

**Fix.** A link is of one life, and the next life gets a new link. See [the decision](../decisions/lives-of-a-stream.md).

**Cost.** A field in a link. The polls need the cluster's version 4.

**Test.** `records_that_a_deletion_has_hidden_from_their_wake_are_in_another_once_it_is_undone`.
