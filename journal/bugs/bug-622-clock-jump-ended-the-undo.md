# Bug 622: a jump of the clock ended every undo

**Found by** the review of `d26fb34c`. The only clock jumped a day ahead, seconds after 50 deletions, and none could be undone.

**The cause.** A kept stream's end was compared with the cluster's time, without what steps had skipped.

**The fix.** `end_of_undo` discounts the steps as a TTL does, and puts a fixed expiry off as for a live stream. The release and the listing both use it.

**The test** is `a_jump_of_the_clock_takes_no_time_from_an_undo`.
