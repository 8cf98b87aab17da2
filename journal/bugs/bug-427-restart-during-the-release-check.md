# Bug 427: a node of 0.1.0 that restarted during the release check was sealed

**Found by** an independent test of [bug 301's fix](bug-301-release-check-in-an-outage.md), which had made the window 8 s longer. Release 0.2.0 has the bug too.

**How it showed.** A new node was started while the only old node was down. The old one came back and served, and was then sealed. The cluster's version rose for good.

**Cause.** The check watched the members of the map at its start, but the seals went by the newest map. A restarted node is a new member.

**Fix.** A node seals only the members that it has itself watched. After each wait it reads the map again, and watches any further outdated member too.

**Test.** `a_node_of_an_earlier_release_that_restarts_during_the_check_is_not_sealed`.

**A later independent check.** A node of 0.1.0 was started four times while two new nodes waited. Both were refused, and the old node and its backup went on working. Init beside it did no harm.

**A later independent check.** A node of 0.1.0 was started, killed and started again during a new node's check. The new node was refused, and the old one went on serving. It held.
