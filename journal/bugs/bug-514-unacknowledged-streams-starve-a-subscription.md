# Bug 514: 256 unacknowledged streams kept all others out of a subscription's wakes

**How it showed.** An independent check of the inventory found it. A worker left 260 streams unacknowledged, and got 135 wakes with the same 256. A healthy stream was in none.

**Cause.** A subscription's state is one record, with room for 256 pending streams. None of those was ever given up, and the feed waited behind them.

**Fix.** Links that a worker has passed over are set aside, and take turns. They stay in the earlier record that has them, so one append moves them. If that record is lost, or the subscription is restored, the feed begins again.
Only the dispatcher gives turns, and at first a tester's worker that claimed again at once always came before it. So such a claim now waits up to 2 s for the dispatcher's wake.

| Other option | Why it was not built |
|---|---|
| Drop the links, and take the feed back to find them again | Every round would offer acknowledged records again. |
| A stream for each waiting link | No append covers both that and the state, so a fenced dispatcher could delete its successor's. |
| Skip the feed's changes of waiting streams, and inspect those in their turn | One damaged stream or stopped shard would stop the turns. |

**Cost.** It needs the cluster's version 4. While links wait, the state's stream keeps the records of a whole rotation, and a step that applies changes reads one for each 128 links or so.
Each unacknowledged stream needs a cursor of its own, so some bound must hold the feed up. It is now 16,384 streams.

**Test.** `streams_get_their_turn_though_a_worker_claims_again_at_once`, `unacknowledged_streams_keep_no_other_stream_out_of_a_subscriptions_wakes`, `streams_that_take_turns_keep_their_cursors_through_appends_and_a_restart` and `streams_that_wait_for_their_turn_are_woken_though_their_links_are_lost`.
