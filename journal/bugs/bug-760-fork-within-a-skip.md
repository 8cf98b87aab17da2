# Bug 760: a fork at a lost record's offset counted lost numbers as records

**Found by** a tester of the core.

**How it showed.** After an accepted loss, a client forked at the offset that it had saved. `last=5` gave 2 of the fork's 5 records, and its retention trimmed 3 that `Freshet-Keep-Last` had to spare.

**Cause.** Records are counted on the rule that every skip is 2^40 numbers long. The fork inherited a part of one.

**Fix.** If a skip ends after the fork point, the relay reads the number before that point. If it is lost up to the skip's end, the fork gets the read's 410.
A point among a restore's few skipped numbers is still allowed. So is one among a skip's last numbers, past the multiple of 2^40, for which no client was ever given an offset.

**Cost.** One read, only for a fork at a point before a skip. A fork that 0.4.0 has made at such a point stays as it is.

**A fork from before the loss** can also inherit numbers that its source skips later. A tester of the tools saw `last=5` give 2 records of such a fork, and `trim --keep 5` leave 2.
Each of those numbers was a record of the fork, and the three that went would have gone without the loss too, since the fork had nine. But the manual promises to count no skipped numbers, so this is open, and has no test.
No fix was tried. The fork's owner does not know which inherited records are lost, and would have to read them before each trim.

**Test.** `a_fork_inherits_all_of_the_numbers_that_a_loss_has_skipped_or_none`.
