# Bug 704: a chat that was opened a second time lacked turns

**Found by** a tester of the clients.

**How it showed.** In React, a user left a chat and came back. The page showed no running answer. With a router's cached messages it lacked later turns, and Regenerate then dropped those.

**Cause.** A transport kept one state for a chat's ID, whichever `Chat` had made it. So the new page waited for the unmounted one's reading, and counted what that had seen as its own.

**Fix.** A state belongs to one `Chat`. Attaching another ends the earlier one's reading and following, as a reload would. The new page has seen the latest load only if it shows that. Bugs [757](bug-757-replaced-chat-dropped-turns.md) and [758](bug-758-remount-during-a-post-lost-the-question.md) came of this fix, and have changed it.

**Cost.** A page's tool that is running in the earlier `Chat` loses its result, as in a reload.

**Test.** `is opened again in mid-answer, and then with messages from a cache` in `chat-follow.test.js`.
