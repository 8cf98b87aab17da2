# Bug 448: the chat example took a young node's 503 for an answer

CI found it: in `testing/browser/chat.test.js`, the Send button once stayed disabled, about 2 s into the test.

A node that has just started answers 503 until it has read the tenants' settings. The example's server parsed
that text as JSON, and failed. A page whose first request for the nodes fails never enables its button.
Requests sent straight after the start got this failure in two clusters of four. The browser's failure did not
recur in eleven runs, so that this was its cause is an inference.

The example now repeats an admin request that gets a 503, for up to 30 s, which costs nothing otherwise.
No test forces the 503.
