# Bug 655: a watching tab took over the asker's turn

**Found by** the review of `d26fb34c`.

**How it showed.** An answer ended with the result of a route's tool. A tab that only followed the chat posted the next step, and ran the page's tools of that. The asker got an error.

**Cause.** Another tab's answer is shown by `resumeStream`, after which the SDK asks `sendAutomaticallyWhen` as it does after an answer of its own.

**Fix.** `attach` wraps that condition. After another tab's answer it holds only once the page has added a result or a decision. The tab's ledger of requests tells whose answer it is, so a reloaded asker still goes on.

**Cost.** The transport uses a field that the SDK's types call private. The tests run versions 6 and 7.

**Test.** `posts the next step of another device's answer only after its own user's decision` in `chat-follow.test.js`, and the search in `chat-followers.js`.
