# Bug 662: one refused view hung a page without TLS

**Found by** the review of `d26fb34c`.

**How it showed.** A page with six views opened a seventh that its token did not allow. It could then load and append nothing.

**Cause.** One bad view has the shared request refused. Each view then kept a request of its own, and a browser has six connections.

**Fix.** Each view asks alone only until the response's head, and then goes back to the shared request. Views beyond a request's 100 share a further one.

**Cost.** After a refusal each view is listed twice.

**Test.** `a refused view leaves a page's other views on one connection` in `tabs.test.js`.
