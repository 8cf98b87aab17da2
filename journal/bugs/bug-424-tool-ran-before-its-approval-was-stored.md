# Bug 424: a tool ran before its approval was stored

**Found by** an independent test of the clients.

**How it showed.** The node was down, and the route was killed meanwhile. The history asked for the approval again, and the tool ran twice.

**Cause.** `storeAnswer` called the model while the message was on its way.

**Fix.** It calls `answer` once the message is stored. That holds for new questions too, whose tools would otherwise run without a record.

**Cost.** An answer's first token comes one commit later.

**Test.** "no tool runs on an approval that could not be stored" in `chat-agreement.test.js`, which fails without the fix. The script that found the bug shows no harm.

**An independent trial** of the first fix. Read, and the script shows no harm.
