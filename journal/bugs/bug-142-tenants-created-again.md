# Bug 142: a node created `_freshet/tenants` again during its overwrite

**How it showed.** Found by a review, and not reproduced. A slow overwrite of that stream would fail, and leave no revocation in force.

**The cause.** The deletion and the first append were two requests, and a node creates the stream within a second if it is missing.

**The fix** and its cost are those of [bug 134](bug-134-overwrite-without-a-copy.md): the two are one op, so the name is never free.

**The test** is `a_stream_that_is_created_whenever_it_is_missing_can_be_overwritten`.

**Attempts to break it.** Through a trial's four overwrites of `_freshet/tenants` on two nodes, a revoked token was refused in all 2,868 requests.
