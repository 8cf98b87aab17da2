# Bug 757: a replaced chat dropped turns that it had never shown

**Found by** a tester of the chats' fixes.

**How it showed.** A chat was open in a pane, and was opened again in a dialog. The pane stopped following, and its Regenerate dropped the dialog's turns with no error.

**Cause.** The fix of [bug 704](bug-704-chat-opened-again-lacked-turns.md) gave each `Chat` a state, but a post found its state by the chat's ID, which is all that the SDK gives a transport.

**Fix.** An attached chat names itself in its requests. An earlier chat goes on following, and a tab's calls go to the chat that has last been attached or has last posted.

**Cost.** `attach` wraps the chat's private `transport`. A chat that is never attached is still known only by its ID.

**Test.** `a chat drops nothing that only a later chat has shown` and `two chats both follow, and a call goes to the one that has asked` in `chat-pages.js`.
