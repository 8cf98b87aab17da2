# Bug 770: an evicted backlog made a subscription go round in circles

**Found by** a tester of subscriptions.

**How it showed.** On a node whose pool for responses was full, the same 720 of 3,000 streams were woken again and again.

**Cause.** The feed's position was saved only once a whole page had passed through the links. The page was evicted during each slow wake, and read again from its start.

**Fix.** The backlog is in the order that positions within a page follow, and each save has the position before its next change.

**Cost.** A sort of each page, and a position for each save.

**Test.** `a_backlog_that_is_evicted_during_every_wake_comes_to_its_end`.
