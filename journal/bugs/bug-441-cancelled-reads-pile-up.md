# Bug 441: in a node's pause, Python's cancelled reads pile up

**Found by** an independent attempt to break the clients' fixes.

**How it showed.** Sixty tasks read with a timeout of 0.2 s while a node paused for 8 s. The process had 1,611 descriptors, and its event loop then stood still for 31 s. No release had this.

**The cause.** [Bug 379's fix](bug-379-cancelled-read-leaks.md) let a cancelled request run on, while its place among the calls in flight went to the next.

**The fix.** At most 64 such requests run at once, whether or not their callers still wait. One whose caller has left is cancelled a second later.

**Its cost.** While a node is silent, a read can wait a second for abandoned ones.

**The test** is `test_cancelled_reads_of_a_silent_node_are_bounded_and_end`.
