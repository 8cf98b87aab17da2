# Bug 177: a second resumption turned a failed call's input into a string

**How it showed.** Found by a trial, with no fault. An answer with a failed tool call continued twice, and the page was reloaded during each. The model was then given the call's input as a string, and that was stored.

**The cause.** A replay sends the input as text, which the SDK keeps as `rawInput`. The fix of [bug 121](bug-121-lost-tool-result.md) took any `rawInput` for the sign of a call that was not valid.

**The fix.** The sign is that the call has no `input`.

**The test** is "a call that has failed keeps its input through two resumptions", which fails without the fix.

**The cost.** None.
