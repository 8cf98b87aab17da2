# Bug 823: a watching tab that kept older messages posted the next step

**Found by** a tester of the clients.

**How it showed.** The tab was given a new load behind the messages that it had scrolled to. It then posted another device's next step, and sometimes ran that device's tool.

**Cause.** The fix of [bug 778](bug-778-refetching-watcher-posted.md) kept only the note that the tab watches. The load made it forget the older messages' stored results, which then passed for its user's.

**Fix.** A page that is given a load keeps what it knows of the calls in its other messages.

**Cost.** None.

**Test.** `nor does one that keeps older messages before the load's` in `chat-pages.js`.
