# Bug 172: a reload dropped the parts that came before an answer's `start`

**How it showed.** Found by a trial, with no fault. A route wrote sources or data and then merged the model's stream, as the AI SDK's documentation does. After a reload the answer lacked them.

**The cause.** `storeAnswer` puts a `start` with an ID first. The model's own `start` came later with another ID, at which the SDK begins the message afresh.

**The fix.** `storeAnswer` gives every `start` of a turn the ID of the first. For turns that are stored already, `loadMessages` gives each the last ID, which their page went on with.

**The test** is "a reload keeps the parts that came before an answer's start", which fails without the fix.

**The cost.** Such an answer's ID is not the one that the route's `onFinish` sees. A route that needs it writes `start` first.
