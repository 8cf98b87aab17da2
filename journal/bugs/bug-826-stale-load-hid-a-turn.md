# Bug 826: a following page lacked a turn after a load that was a moment old

**Found by** a tester of the clients.

**How it showed.** A refetch began just before an answer ended, and was shown just after. The page lacked that turn for good, and asked the model without it.

**Cause.** The follower's position stayed beyond the load's end.

**Fix.** A load that the application gives a following page voids the follower's position, so it loads again once the page is idle. To move the position back would not do, since the page's own running turn would still count as shown.

At first only the transport's latest load counted, and a tester gave the page a server's. Now so do any messages that lack the page's last one.
That load also resumed an answer that had just failed, so a page that refetched in `onFinish` was busy for ever. Only a new record now takes a page back to an answer.

**Cost.** One more load for each of the application's. A following page gets its last messages back at once if the application only removes them.

**Test.** `a following chat catches up with a load that is out of date` and `a load does not take a following chat back to an answer that it has left` in `chat-pages.js`.
