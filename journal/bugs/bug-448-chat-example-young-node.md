# Bug 448: the chat example took a young node's 503 for an answer

CI found it: in `testing/browser/chat.test.js`, the Send button once stayed disabled, about 2 s into the test.

A node that has just started answers 503 until it has read the tenants' settings. The example's server parsed
that text as JSON, and failed. A page whose first request for the nodes fails never enables its button.

The example now repeats an admin request that gets a 503, for up to 30 s, which costs nothing otherwise.

**The proof.** With the browser started before the server, the old example failed in two runs of six as it had in CI:
the page got 503 for `pin` and `nodes` at 2.1 s, and Send stayed disabled. The mended example passed six runs of six.
A stop that hangs would look alike, but cannot have been the cause. CI's last click began within 2.4 s of the start, whereas
the page took at least 1.8 s to load, and a question with its stop 1 s more. Nor did any of 48 stops hang.

**The test** is "the page can ask a question though the nodes were not ready for its first request". It forces the 503, and without the fix fails as CI did.

**A later independent check.** Right after each of four starts, and throughout two kills and replacements of a node, all 279 requests to pin or show the nodes got 200. No browser was used.
