# Bug 872: a following chat posted the next step too

**Found by** a tester of the fix that came with [bug 829](bug-829-two-chats-have-a-result-each.md), which caused it. No release has it.

**How it showed.** A dialog was mounted with a pane's messages after a tool's result, and only followed. Both chats posted the next step, and one got an error, in 8 of 8 trials. The stored chat was right.

**Cause.** A chat that resumes notes the results that it has, since only a later one is a reason to post. The follower's load had left out the unfinished answer, so the result that the resumption brought back counted as new.

**Fix.** The chat also notes the results in the answers that it has shown and no longer shows.

**Cost.** A resumption looks at those answers once.

**Test.** `a follower leaves the next step to the chat whose result it was mounted with` in `chat-pages.js`.
