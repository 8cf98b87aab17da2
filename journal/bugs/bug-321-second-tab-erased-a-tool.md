# Bug 321: a second tab's denial erased a tool that had run

**Found by** the review of `72a49042`.

**How it showed.** One tab approved a tool, which ran. Another still showed the buttons, and denied it. The history then said that it was denied, and lacked the finished answer.

**Cause.** A posted copy of an answer replaced the stored one, and nothing compared the two before the route acted on the copy.

**Fix.** Before it continues an answer, the page reads the chat. It refuses if its copy is behind, if another page is continuing the answer, or if an approval has been posted for running before. It posts where the chat ended.
The turn counts only if its message is stored exactly there. Otherwise the route calls no model, readers skip the turn, and the page checks again. So two pages at once cannot both win, and the route still needs no right to read.
A conditional append would leave no void record, but the turn's producer could then not learn which stream of the name it writes to.

For what pages of 0.2.0 have posted, a replay keeps each call's furthest state.

The seeded search in `chat-search.test.js` then found one more way. A page that continued an *earlier* answer had its stale approval in the last one acted on. The open calls of a last message that the turn is not about are now hidden from the route.

**Cost.** A read of the chat before each continuation. Both the page and the route must be upgraded, and `answer` must be a function. An approval is used up even if its route fails before the tool runs.

**Test.** "a page that is behind can neither deny nor repeat a call that has run" and "of two pages that approve at once, one runs the tool" and "a page that continues an earlier answer runs no call of the last" in `chat-agreement.test.js`, which fail without the fix. The script that found the bug shows no harm.

**An independent trial** of the first fix. The script shows no harm. The history kept a page's confirmation in place of the tool's failure (435), which is mended.
