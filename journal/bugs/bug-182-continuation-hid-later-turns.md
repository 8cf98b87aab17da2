# Bug 182: a stale page's continuation hid a chat's later turns

**How it showed.** Suspected by a trial, and shown by the test. A second tab gave a tool's result and let that answer continue, after the first tab had asked on. Each reload then lacked the later turns.

**The cause.** `loadMessages` took every repeated ID for an edit, which replaces all that follows.

**The fix.** An answer that continues replaces only itself. Chats that are stored already get their turns back.
That first kept an answer which had followed another and been regenerated, so the transport marks such a request with `regenerates`.
A trial then found that on a route which gives no IDs, the new answer overwrote the one before it. A marked request now continues nothing, and its answer gets a new ID.

**The tests** are "a page that is behind hides no later turn by continuing an answer", "a regeneration replaces an answer that follows another answer" and "a regeneration leaves the answer before it alone". Each fails without its part.

**The cost.** If a page drops messages with `setMessages` and then continues an answer, a reload shows them again, as it does such a regenerated answer that was stored without the mark. If two pages continue one answer, the later still wins.
