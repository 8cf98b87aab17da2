# Bug 759: a load whose result was not used reset an open chat

**Found by** a tester of the chats' fixes.

**How it showed.** After a refetch or an export, Regenerate dropped another device's turn, a watching tab posted the next step, and a failed question vanished.

**Cause.** `loadPage` took it that the chat with that ID would show what it had loaded.

**Fix.** A load is a value of its own. It counts for an attached chat once that is given its messages.

**Cost.** `attach` wraps the chat's setter of `messages`.

**Test.** `a load counts as seen only once the chat is given it` and `a load loses no question that an open chat has failed to post` in `chat-pages.js`.
