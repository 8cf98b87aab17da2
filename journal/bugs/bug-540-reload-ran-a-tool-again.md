# Bug 540: a reload or a second tab ran the page's tool again

**Found by** the review of `68a9f1c4`.

**Cause.** Each transport kept its own list of the calls that it had given out, and took any other call for new. A new page has an empty list. The list was also kept by turn, so a page that resumed a continuation got the open calls of the turn before again.

**Rule.** A call is given out once, and only in the tab whose request it answers. Every post now has a request's ID, a continuation too, and `CallLedger` keeps the calls by that ID.

| Option | Verdict |
|---|---|
| A page claims each call through a route | Any device could take over. But the transport cannot tell the page's tools from the server's, so every call would wait for a commit, and every application would need a third route. |
| Only the transport that has posted runs calls | Safe, but after a reload nobody would run the calls that come later. It is what happens outside a browser. |
| The list in `sessionStorage` | It survives a reload, but a duplicated tab gets a copy, and both would run the next call. |
| The list in IndexedDB alone | Once in each browser, but a second tab could take the call from the tab in which the user waits. |
| **`sessionStorage` names the tab's requests, and IndexedDB has the list** | Chosen. If either lacks its entry, nothing runs. |

Only the last was built.

**Cost.** In a browser, one local transaction before each post and one before each call. A call is noted before it is run, so a reload between the two leaves it waiting.

**What is left.** A result that a page has not posted is lost with the page, and its call waits. To run the tool again was this bug.

**Tests.** "a page's tool runs only in the tab that has asked" and the case behind it in `chat-agreement.test.js`, the search in `chat-devices.js`, and real reloads, tabs and duplicates in `testing/browser/chat-react.test.js`.
