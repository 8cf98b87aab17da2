# Bug 41: nginx sent a DELETE again

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** A node passed a deletion on and was killed. nginx sent it to another node, which deleted the stream that had the name by then.

**Cause.** nginx takes every method but POST, LOCK and PATCH for safe to repeat. A repeated PUT would likewise bring back an erased stream with its first records.

**Fix.** `deploy/nginx.conf` sends PUT and DELETE through a location that never retries. If not a byte was sent, as when the connection was refused,
they get one more node. HAProxy's settings were right.

**Test.** `testing/clients/balancers.test.js`, for both balancers and all three methods.

**Cost.** A PUT or DELETE gets 502 if its connection breaks, or if two nodes in a row refuse it.

**Attempts to break it.** The Rust client sent the erasure of a name again after a lost answer, which would erase a later stream. Now it does not. It looked the name up
instead, until [bug 82](bug-82-late-deletion.md). So an erasure that a node's death or its
deadline cuts short ends as `UNKNOWN`, or exit code 7, and has to be run again. A prefix's page is still repeated, since even without a retry that erasure takes
streams that are created while it runs. The other clients cannot erase, and repeat no deletion. The balancers' settings were only read.
