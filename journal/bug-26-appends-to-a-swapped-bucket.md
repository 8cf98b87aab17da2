# Bug 26: appends are acknowledged from a swapped bucket

Fixed for a directory. **Open for every other store.**

**How it shows.** The store's address comes to lead to another bucket, as after a wrong DNS record or an unmounted volume. The node acknowledges appends
from there for up to a second before it stops. With the right bucket back, those records are not in it.

**Cause.** The check of the bucket runs beside the WAL's writer, and no acknowledgement waits for it.

**Fix.** With `NodeConfig::checks_bucket_before_acknowledging`, a batch that has landed is durable only after a GET of the claim that began afterwards.
One GET serves every batch before it. It bypasses congestion control, and the window and the carry still go by the PUTs alone.
`freshet serve` turns this on for a directory, where the GET is a read of a small local file.

**What it costs on other stores.** It was tried for all of them. It closes the bug, and adds a round trip to every append:

| | Without | With |
|---|---|---|
| Median of `freshet-sim --suite peak` before its fault, seeds 0, 1 and 3 | 40, 98 and 103 ms | 69, 172 and 194 ms |
| p99 of appends in `congestion.rs`, on a store that takes 30 to 150 ms | Within 1.1 times a bare PUT's | 254 ms |

Five tests in `congestion.rs` hold that p99 to 1.1 or 1.25 times a bare PUT's, and no check that follows the PUT can meet that. Their limits were left
as they are, and so the setting is off. Turning it on means deciding that an append takes two round trips. Two more tests would then need another set-up,
since they append while the claim cannot be read, or to a single log bucket that was emptied. A log bucket would need its cookie checked in place of the claim.

**Tests.** `a_node_that_checks_before_acknowledging_loses_no_append_to_a_swapped_bucket` passes.
`not_even_the_first_append_to_a_swapped_bucket_is_acknowledged` has the default setting, and is expected to fail.
