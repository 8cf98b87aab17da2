# Bug 50: The Rust client locked itself out of a node

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** A tail or a worker's feed that was dialling when its caller stopped polling it made every other call to that node time out, for good.

**Cause.** The dial held the lock on the node's connections inside the caller's future. The retry budget's timer was behind a lock of the same kind.

**Fix.** A task takes the lock and dials, with its own timeout. The budget holds nothing while it waits. A worker drops its feed after an error.

**Tests.** `a_caller_that_is_not_polled_while_it_dials_keeps_no_other_from_the_node` and `a_call_that_is_not_polled_keeps_no_other_from_its_retry`.

**Cost.** A task for each call that finds no free connection at once. Calls that wait for a free retry are no longer served in order.

**Attempts to break it.** The dialling code was read, and nothing was found.
