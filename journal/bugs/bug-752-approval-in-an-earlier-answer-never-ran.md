# Bug 752: an approval in an earlier answer never ran its tool

**Found by** the review of `d26fb34c`, as a lead.

**How it showed.** A user asked on past a request for approval, and approved it later. The call stayed approved and without a result, and could not be posted again.

**Cause.** `streamText` acts only on the decisions in the last message, and the post ended with the page's last message.

**Fix.** A post with decisions ends with their answer, which is continued in its place. A page that does not show that answer does not resume it: the SDK put it behind the page's last message, as a seeded search of three devices showed.

**Cost.** The model is not given the later messages for that turn.

**Test.** `an approval in an earlier answer runs its tool once` in `chat-agreement.test.js`, and `pages back to an answer as that is now` in `chat-follow.test.js`.
