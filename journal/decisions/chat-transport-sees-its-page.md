# The chat's transport sees its page

**Status:** in use.

Bugs [374](../bugs/bug-374-resume-ran-a-tool-again.md), [401](../bugs/bug-401-reload-erased-approvals.md) and [508](../bugs/bug-508-rendered-page-misses-an-answer.md) had one cause. The SDK empties an answer when it resumes, and tells the transport nothing of the page.

**Rule.** The transport holds the page's chat, from `transport.attach`. A resumption compares with the page, and takes no call backwards.

| Bug | On a resumption |
|---|---|
| 374 | Behind each call go the decision and the result that the page has shown for it. |
| 401 | Version 6 of the SDK has no chunk for a decision, so the transport calls the chat's `addToolApprovalResponse`. Nothing turns a denial into an error any more. |
| 508 | The newest turn is replayed, finished or not, if it belongs among the page's messages and has more than they do. The guess from whether the transport had loaded anything is gone. |

A resumption without `attach` is an error. As an option it would have left the usual page wrong, so programs of 0.3.0 must add the call.

## What went wrong on the way

- **`addToolApprovalResponse` has a side effect.** The SDK notes that answer as the one that the next `sendMessage()` continues, even after later answers. The transport puts the note back, which is a private field. A test fails if that stops working.
- **The decision must come after the SDK has applied the request.** A trial used a timer. The transport now gives empty chunks until the page shows the request.
- **`attach` first returned its chat,** for `useState(() => transport.attach(new Chat(…)))`. That passed every test without React. In React's strict mode the function runs twice, and the transport held the chat that was discarded, so bugs 374 and 401 were back. It now returns nothing, and belongs in an effect.
- **A resumption beside the page's own request made two readers.** Each wrote its own copy over the other's, and only one of them got a tool's result. A resumption now waits for the page's requests.

**Tests.** The three expected failures are plain tests. `chat-devices.js` searches over devices with both versions of the SDK, and `testing/browser/chat-react.test.js` runs the documented page in Chromium.
