# Bug 41: nginx sent a DELETE again

**How it showed.** A node passed a deletion on and was killed. nginx sent it to another node, which deleted the stream that had the name by then.

**Cause.** nginx takes every method but POST, LOCK and PATCH for safe to repeat. A repeated PUT would likewise bring back an erased stream with its first records.

**Fix.** `deploy/nginx.conf` sends PUT and DELETE through a location that never retries. If not a byte was sent, as when the connection was refused,
they get one more node. HAProxy's settings were right.

**Test.** `testing/clients/balancers.test.js`, for both balancers and all three methods.

**Cost.** A PUT or DELETE gets 502 if its connection breaks, or if two nodes in a row refuse it.

**Left as it is.** The Rust client sends an erasure again after a lost answer, since one that was cut off must be finished. It erases whatever has the name or prefix then.
