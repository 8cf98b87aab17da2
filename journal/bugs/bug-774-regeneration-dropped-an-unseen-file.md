# Bug 774: a regeneration dropped a file that its page had never shown

**Found by** a tester of the chats' fixes.

**How it showed.** A page left another device's answer after its text. Its Regenerate dropped the image that had come next, with no error.

**Cause.** The fix of [bug 750](bug-750-edit-dropped-words-never-shown.md) compared only texts and calls.

**Fix.** A page's copy must also have the reasoning, and each file, source and piece of data as it is stored.

**Cost.** A server that renders a page without such parts gets "Load the chat again" for an edit before them.

**Test.** `a regeneration drops no file that its chat has not shown`, and three like it, in `chat-pages.js`.
