# Bugs 782 to 784: what the check of late changes leaves

**Status:** open. **Found by** the author and a tester of [that check](../decisions/late-changes.md). Each test is expected to fail.

| Bug | How it shows | Cause | Why it is open | Test |
|---|---|---|---|---|
| 782 | A client gives up on a deletion at once, repeats it at another node, and creates the stream again. The first deletion takes the new stream. | A change that is decided within 250 ms is not checked. | The two calls overlap, so no order is broken, and the promise leaves this out. A node cannot tell this client from two that race, and checking all changes refuses one of those. | `a_deletion_that_is_held_for_a_moment_spares_a_later_stream` |
| 783 | An erasure of a prefix takes a stream that was created 0.3 s after it arrived. | If it begins on time, it is checked only after 2 s. | Every such erasure takes over 250 ms on a real store, so with the usual limit none would succeed while streams are being created. A fix would have it leave later streams out, where it now fails. | `an_erasure_of_a_prefix_that_is_held_for_a_second_spares_a_later_stream` |
| 784 | The create of a batch's `[delete x, …, create x]` gets `unavailable` if the shard moves between the two. | A tombstone does not say whose it is, so the new owner counts the batch's own deletion against it. | The refusal is true, and nothing is lost. A fix needs the deletion's call in the tombstone, which is a new format. | `a_batch_creates_the_stream_that_it_has_deleted_through_a_failover` |
