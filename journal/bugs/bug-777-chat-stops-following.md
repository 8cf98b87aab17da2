# Bug 777: a chat stops following once another has stored its failed question

**Found by** a tester of the fix of bugs 757 to 759.

**How it shows.** A pane's question fails, and a dialog with the pane's messages stores it. The pane shows no later turn until it posts.

**Cause.** `succeed` copies the unconfirmed posts, so the pane still has an unsent question, and its follower waits for that.

**Open.** The pane would have to learn that the dialog's post has stored the question.

**Test.** `a_chat_follows_once_its_failed_question_is_stored` in `chat-pages.js` is expected to fail.
