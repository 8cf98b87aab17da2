# Bug 358: a replaced owner acknowledged appends once the store ignored conditions

**Found by** the review of `72a49042`, with its script `replaced_owner_acknowledges_once_the_store_ignores_conditions.py`.

**How it showed.** A node was paused, cut from the database and replaced. The store then began to ignore conditions. The node woke, wrote over its fences, and acknowledged appends for a second.

**The cause.** Conditions were tested only on a timer, after the WAL had grown.

**The fix.** The writer notes when the last query began that showed the epoch live, and the last look that found no notice of a seal. If a batch became durable 1.8 s after both, its answers wait
for a test of conditions and a look for the notice, or for the database. The notice is waited for only 750 ms, so that a WAL in log buckets outlasts an outage of both the database and the main store.

**Its cost.** A node that follows the map makes no request and does not wait. Answers wait one round trip after a pause, and at the start of an outage of the database. While the main store is down too, they wait 750 ms about every 2.5 s.

**What it leaves.** A writer that is replaced, and whose store begins to ignore conditions, all within 1.8 s of its last news, is stopped only by the timer. So is one that is cut from the database, if the notice of its seal was never stored.

**The test** is `a_replaced_writer_that_has_been_cut_off_acknowledges_nothing_before_it_has_checked`, which fails without the fix.

**A later independent check.** A replaced owner acknowledged nothing in four runs, two of them beside 0.2.0. Appends outlasted an outage of the database with one log bucket down, or with a store of 2 s, where they took about half as long again.
