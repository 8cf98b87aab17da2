# Bug 121: a reload lost a tool's result, and the chat failed from then on

**How it showed.** Found by a trial, with no fault. A page gave a tool's result, and the user asked on. After a reload the tool had no result, and the SDK refused every further question.

**Cause.** The route stored only a request's last message. The result was in the answer before that, which the page had changed.

**Fix.** If the last answer has a tool's call, the transport posts it inside the new message, so it is stored with that, and `loadMessages` takes that version. Routes need no change.
The trial also saw that a resumed answer lost the text of a call whose input was not valid. It is now replayed as the error that it was.

**Tests.** "A reload keeps a tool's result that came with the next question" and "a resumed answer keeps the text of a call that was not valid".

**Cost.** An answer with a tool's call is posted and stored twice. A route must store the message as it came, with fields that the SDK does not know. Older records are still read.

**Attempts to break it.** A trial found the original case right, and then [bug 148](bug-148-stale-copy-of-an-answer.md).
