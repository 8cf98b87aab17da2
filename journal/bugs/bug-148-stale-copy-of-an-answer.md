# Bug 148: a page's stale copy of an answer hid the stored one

**How it showed.** Found by a trial, which attacked the fix of [bug 121](bug-121-lost-tool-result.md). A page that had stopped reading, or a second tab, asked the next question. From then on each reload
lacked a tool's stored result, and every question failed.

**The cause.** `loadMessages` put the page's copy in place of the answer, even if the copy was behind.

**The fix.** It takes only the tool calls that have got further than the stored ones.

**The test** is "a page that is behind takes nothing from a stored answer", which fails without the fix.

**The cost.** None.
