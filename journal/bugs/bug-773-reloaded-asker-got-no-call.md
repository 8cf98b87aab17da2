# Bug 773: a reloaded tab got no call that was made while it loaded

**Found by** a tester of the chats' fixes.

**How it showed.** The call waited in `input-available` for good.

**Cause.** An answer ends at a page's call, so it was loaded as finished, and a finished answer was not resumed.

**Fix.** A page also resumes a finished answer that has a waiting call, if its tab has asked for the answer and has not read it to its end. The ledger still gives out each call once.

**Cost.** One more reading of that answer.

**Test.** `the tab that has asked gets a call that was made before its next load, once` in `chat-pages.js`.
