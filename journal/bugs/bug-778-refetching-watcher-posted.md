# Bug 778: a watching tab that showed a new load posted the next step

**Found by** a tester of the fix of bugs 757 to 759.

**How it showed.** A tab was given a load while it read another tab's answer. It then posted the next step, and ran the asker's tool. 0.4.0 did so too.

**Cause.** `ChatState.reset` forgot that the page only watched, though its reading went on.

**Fix.** A page that is reading keeps that note.

**Cost.** None.

**Test.** `a watching tab that is given a load does not post the next step` in `chat-pages.js`.
