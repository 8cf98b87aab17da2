# Bug 829: an answer's results can be divided between two chats

**Open.** It is what is left of [bug 776](bug-776-second-chat-stranded-a-call.md). 0.4.0 has it too.

**Found by** a tester of that fix.

**How it shows.** An answer's first call is a question for the user, and the component is mounted again. The second call is run in the unmounted chat, and the user answers in the other. The agent stops with no error.

**Cause.** A tab's chats share no results.

**What was tried.** To give the second call to the new chat mends this, and strands the answer if the first call is a tool that is still running in the old one. The two look the same. So the chats would have to exchange results, and agree on who posts them.

**Fixed with it.** A follower's load dropped the result in an unfinished answer that its chat had been mounted with. That now comes back with the resumption.

**Test.** `a follower keeps the result in an unfinished answer that its chat was mounted with` in `chat-pages.js`. `an_answer_goes_on_if_two_chats_have_a_result_each` is expected to fail.
