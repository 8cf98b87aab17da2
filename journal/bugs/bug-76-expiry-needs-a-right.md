# Bug 76: a token that could only append had others' records destroyed

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** One of several devices with `--append logs/` created tomorrow's stream with a retention or a TTL of 1 s. The others' records
were acknowledged, and then trimmed or deleted.

**The cause.** Creating a stream needed only the right to append, whatever its settings.

**The fix.** An expiry needs the right to delete, and a retention the right to trim: in a `PUT`, in an append that creates, and in a batch.
A fork can inherit both from a source of the attacker's choosing. So for a token without those rights the source is inspected first, and the
fork is made only if the source still has the settings that were checked.

**Its cost.** Narrow tokens that set an expiry now get 403, also for an append whose stream exists already. Their forks take one more call.

**The test** is `an_expiry_needs_the_right_to_delete_and_a_retention_the_right_to_trim_even_if_inherited`.

**Attempts to break it.** Only the code was read. Imports pass the same check, an append's retention is ignored for a stream that exists, and
the erasure of a source needs the right to delete each fork.
