# Bug 776: a second chat with the same ID stranded a call, and one case is open

**Found by** a tester of the fix of bugs 757 to 759.

**How it showed.** The agent stopped with no error, if a dialog opened between a tool's result and the answer's end, if a watching chat was attached again, or if a dialog opened and then called `stop()`. 0.4.0's client went on.

**Cause.** `attach` always ended the earlier chat's reading, and gave the calls to the attached chat.

**Fix.** A chat that is reading keeps its answer if the other is only attached again, or lacks a result or a decision that is yet to be posted.

**Cost.** A chat that has been unmounted with such a result, and not stopped, posts the next step and gets its calls.

**Open.** The third case. Calls never go back to the earlier chat, which would have to read the answer again as its own.

**Test.** `a chat goes on from its result, though another is mounted before the answer ends` and `a watching chat that is attached again leaves the call to the one that has asked` in `chat-pages.js`. `a_call_goes_back_to_the_chat_that_has_asked` is expected to fail.
