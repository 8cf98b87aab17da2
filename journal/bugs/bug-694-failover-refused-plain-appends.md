# Bug 694: a failover refused plain appends to streams with a retention, trims or metadata

**Found by** the review of `d26fb34c`. Appends that were in flight at a crash got 503, with nothing stored.

**The cause.** A relay sends an append again if the dead owner's WAL lacks it and has no later call of that relay's. Trims, claims and changes of settings carry no call's ID, so each was taken for such a call: a retention's trim, an earlier append's, or another client's.

**The fix.** The relay knows its own calls. Such an entry counts only if it has sent a later change without an ID for the same connection. A deletion still counts whoever has made it.

**The cost.** A scan of the held calls goes through each queue once more.

**The tests** are `appends_in_flight_at_a_crash_succeed_though_their_stream_has_a_retention`, `an_append_in_flight_at_a_crash_succeeds_though_another_client_has_just_trimmed` and `an_append_that_was_refused_unheard_does_not_come_in_behind_a_later_claim`.
