# Bug 437: a resume ended a call that waited for the user

**Found by** an independent test of the chat's fixes.

**How it showed.** The call became an error, which the page posted by itself, so the user never answered.

**Cause.** The first fix of bug 374 ended every call that it had given before, since the only chunk that leaves a call waiting also runs it.

**Fix.** Such a call is replayed as waiting. The SDK skips `onToolCall` for a call that the provider has run, and reads that field once for the message and once for this decision. The replayed chunk answers only the second read with `true`.

**Cost.** That relies on the order of two reads inside the SDK. The test notices a change when the SDK is upgraded.

**Test.** "a page that resumes does not run its tool again" in `chat-agreement.test.js`, which fails without the fix. The script that found the bug shows no harm.
