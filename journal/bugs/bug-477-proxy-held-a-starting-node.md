# Bug 477: on a starved machine, the lab's proxy kept a cluster from starting

**Found by** [the check of the loosened tests](loosened-tests.md). It is a fault of the tests, and not of the server.

**How it showed.** At load averages of 140 to 200, two of three nodes of `failure-at-peak` stayed cut off from their peers before any fault, in three starts of three. The one that was left to run gave up after 120 s.

**The cause.** The proxy between peers holds a caller while it asks the nodes whose epoch that is, for 40 rounds. A node that demands tokens answers only once a link has brought it the tenants' settings.
So every first link waited for all 40 rounds. Once a round takes 50 ms, that outlasts the caller's 2 s for a handshake, at every attempt.

**The fix.** While nothing is cut, the proxy holds an unknown caller for one second at most, and searches on beside the link. While anything is cut, it holds one at least as long as before.

**Its cost.** None for the server.

**The test** is `a_caller_that_shows_no_epoch_gets_through_however_slow_the_search_for_it`, which fails without the fix. With it, `store-cut` and `busy` each started and passed at a load average of about 140.
