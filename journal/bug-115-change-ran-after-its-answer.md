# Bug 115: a change ran long after it had been answered `unknown`

**How it showed.** Found by a tester, in an attempt to break the fix of [bug 112](bug-112-long-call-closed-its-link.md). A relay's link slowed to 200 kB/s while an append
of 8 MB crossed it. A deletion behind it got 503 `unknown`. The client deleted the stream at its owner, created it again and appended. 30 s later the first deletion arrived,
and removed the acknowledged record. With 80 appends of 100 kB in place of the large one, 070fa5e lost the record too.

**Cause.** A call's deadline holds only at its relay. The call stays on its link, which is kept for as long as it makes progress.

**Fix, in part.** 0.8 s before a change's deadline, the relay gives up its link if the change was sent at least 3 s ago and no ping behind it has been answered.
The rest is as for any lost link: the owner fences the old link before it serves the next, and the change is sent again or ends `unknown`. The protocol is unchanged.

**Test.** `a_deletion_that_waits_on_a_slow_link_does_not_run_after_its_answer` in `crates/node/tests/cluster/links.rs`, which fails without the fix.
On real processes, one run of each of the tester's two scenarios lost nothing, and the deletion got 204 after 8.5 and 8.1 s.

**Cost.** A change has 8.7 s to cross its link, in place of 9.5 s. The other appends on a link that is given up end `unknown`, unless they have a producer.

## Still open

The change can still run late in two cases:

- No new link can be made, so the old one is not fenced, and the network delivers its bytes later.
  `a_deletion_does_not_run_after_its_answer_though_no_new_link_can_be_made` shows that, and is expected to fail.
- The change is sent, or sent again, in its last 3 s, behind other calls on a slow link. Closing a link for so young a call would close healthy ones after a failover.

A deadline in cluster time on each call, which the owner checks, would mend both. It changes the protocol, and makes calls depend on the nodes' clocks. It was not tried, for lack of time.
Nobody else has attacked this fix yet.
