# Bug 654: a stopped regeneration removed another device's turn

**Found by** the review of `d26fb34c`.

**How it showed.** A post took 1.5 s to reach its route, and its user gave up with the SDK's `stop()`. Another device asked meanwhile. The regeneration then dropped that finished turn, and nobody got an error.

**Cause.** An overtaken post was checked again against what the page had seen by then. The follower took the stopped page for idle, and had reloaded it.

**Fix.** A post takes a snapshot of what its page has seen at the click, and every check uses that. The follower also waits for open posts. See [the decision](../decisions/a-page-names-what-it-has-seen.md).

**Cost.** A page whose post hangs follows nothing until that post ends.

**Test.** `drops nothing that has come after its click, though it has left the post` in `chat-follow.test.js`, and the search in `chat-followers.js`.
