# Bug 182: a stale page's continuation hid a chat's later turns

**How it showed.** Suspected by a tester, and shown by the test. A second tab gave a tool's result and let that answer continue, after the first tab had asked on. Each reload then lacked the later turns.

**The cause.** `loadMessages` took every repeated ID for an edit, which replaces all that follows.

**The fix.** An answer that continues replaces only itself. Chats that are stored already get their turns back.

**The test** is "a page that is behind hides no later turn by continuing an answer", which fails without the fix.

**The cost.** If a page drops messages with `setMessages` and then continues an answer, a reload shows them again. If two pages continue one answer, the later still wins.
