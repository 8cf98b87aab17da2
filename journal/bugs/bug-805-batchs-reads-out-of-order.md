# Bug 805: a batch's later item showed an older state than its read

**Found by** a tester of the core. In `[read x, inspect x]` the read ended at 4, and the inspection said 1, after a link had been reset.

**The cause.** The items of a stream that a batch did not change had no place in the order, to spare them the wait for other clients' appends. So a read could be made again after the inspection had been answered.

**The fix.** Only a stream's sole item goes without a place.

**The cost.** Several reads of one stream in a batch wait for its appends to become durable. All but the last get `unavailable` where they would have been made again.

**The test** is `a_batchs_read_shows_no_later_state_than_the_inspection_behind_it`.
