# Bug 776: a second chat with the same ID stranded a call

**Found by** a tester of the fix of bugs 757 to 759.

**How it showed.** The agent stopped with no error, if a dialog opened between a tool's result and the answer's end, if a watching chat was attached again, or if a dialog opened and then called `stop()`. 0.4.0's client went on.

**Cause.** `attach` ended the earlier chat's reading, and gave the calls to the attached chat for good.

**A first fix** let a reading chat keep its answer in the first two cases. That left the third.

**Fix.** No chat ends another's reading. Every chat of the tab that has asked may run a call or post the next step, and waits only while the chat with the first pick reads that answer and has yet to get there.
The first pick stays with a reading chat that has had one of the answer's calls. To compare the chats' results at `attach` was not enough: a tester found a tool that was still running, a third chat, and a follower that dropped its copy of a result.

**Cost.** A chat that has been unmounted, and not stopped, reads its answer to the end. It runs a call that comes before its successor has resumed, and then that answer's other calls and its next step.

**Test.** The cases in `chat-pages.js`, from `a chat goes on from its result, though another is mounted before the answer ends` to `only one of the chats that read an answer posts its next step`.
