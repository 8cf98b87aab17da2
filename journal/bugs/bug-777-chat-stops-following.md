# Bug 777: a chat stopped following once another had stored its failed question

**Found by** a tester of the fix of bugs 757 to 759.

**How it showed.** A pane's question failed, and a dialog with the pane's messages stored it. The pane showed no later turn until it posted.

**Cause.** Each chat had its own list of unconfirmed posts, so the pane still had an unsent question, and its follower waited for that.

**Fix.** That a post is stored is noted once, for the post, and every chat that has the post sees it.

**Cost.** None.

**Test.** `a chat follows again once another has stored its failed question` in `chat-pages.js`.
