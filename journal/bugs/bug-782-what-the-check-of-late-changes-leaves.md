# Bugs 782 to 784: what the check of late changes left

**Status:** 782 and 783 are fixed, and 784 is open. **Found by** the author and a tester of [that check](../decisions/late-changes.md).
[The decision](../decisions/checking-fresh-changes.md) has the options for the first two, and their cost.

| Bug | How it showed | Cause | Fix | Tests |
|---|---|---|---|---|
| 782 | A client gave up on a deletion at once, repeated it at another node, and created the stream again. The first deletion took the new stream. | A change that was decided within 250 ms was not checked, since its arrival was known only by a bound that lags. | The kernel dates each request. The owner refuses any change for the events that surely came later. | `a_deletion_that_is_held_for_a_moment_spares_a_later_stream`, `no_kind_of_change_is_too_fresh_to_be_checked`, `a_quick_move_hides_no_later_stream_from_a_fresh_change`, `a_request_is_dated_before_a_pause_that_is_too_short_to_show` |
| 783 | An erasure of a prefix took a stream that was created 0.3 s after it arrived. | If it began on time, it was checked only after 2 s. With the usual check none would have succeeded while streams were being created. | It asks the owners for the later streams, leaves those out, and logs that its records do not cover them. | `an_erasure_of_a_prefix_that_is_held_for_a_second_spares_a_later_stream`, and the other tests that begin with `an_erasure_of_a_prefix` |
| 784 | The create of a batch's `[delete x, …, create x]` gets `unavailable` if the shard moves between the two. | A tombstone does not say whose it is, so the new owner counts the batch's own deletion against it. | None. The refusal is true, and nothing is lost. A fix needs the deletion's call in the tombstone, which is a new format. | `a_batch_creates_the_stream_that_it_has_deleted_through_a_failover`, which is expected to fail |
