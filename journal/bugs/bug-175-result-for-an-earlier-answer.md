# Bug 175: a reload lost a tool's result that was given to an earlier answer

**How it showed.** Found by a trial, with no fault. A user asked on, then gave a tool's result to the answer before, and asked again. After a reload the call had no result, and the SDK refused every question.

**The cause.** The fix of [bug 121](bug-121-lost-tool-result.md) posted only the last answer with a message, but the SDK changes any answer.

**The fix.** The transport remembers how far each answer's calls had got when it last loaded or posted them. A message brings along the calls of every answer that has changed since.

**The test** is "a reload keeps a tool's result that was given to an earlier answer", which fails without the fix.

**The cost.** A stored message's `amends` is now an array. The older form is still read, and an older page ignores the new one. A transport that has not loaded the chat posts all of its calls once.

## When the earlier answer continues

A trial found that the SDK can also continue the earlier answer, after an approval or with `sendAutomaticallyWhen`. The adapter took that for a continuation of the last answer, which the page then lost, and in the end every reload.
Now the transport posts the earlier answer as `continues`, and the route, a reload and a resumption all go on with that. It keeps its ID, whichever the route gives.
The test is "an earlier answer that continues overwrites no later one". An older page misreads such a turn, so update the pages with the route.
