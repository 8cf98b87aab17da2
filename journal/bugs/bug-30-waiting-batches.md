# Bug 30: a batch that waited outlived its token, and kept others out

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** A subject with a limit sent the heads of several batch calls, and then their bodies. Each waited for the debt of the one
before. One read, appended and deleted long after `tenant revoke`. Six large ones made other tenants' appends get 429.

**The cause.** The token was checked before the wait for the limit, and not after it. The decoded items waited in the pool for requests,
which evicts nothing, because the node's own work is supposed to empty it.

**The fix.** The wait ends when the token does. The token is checked after the last wait of every path: before each part of a batch is
submitted, before a trim, a deletion, an erasure and a group's commit, and once more before any records are returned. While items
wait, their memory counts as a stalled upload, so it is taken back when it is needed, and the call gets 429. A fixed bound on the wait
would have refused patient clients that harm nobody.

**Its cost.** One more reading of the clock for each read with a token. A change that the relay already has is still completed, which during
a failover may be 10 s after the revocation.

**The tests** are in `testing/e2e/tests/security/waits.rs`.

**Attempts to break it.** A limited subject kept 4,000 appends and batches open over HTTP/2, and was then revoked. Another tenant's appends all
succeeded, and nothing was stored after the revocation. 25,000 hostile requests to all endpoints of two nodes brought no exit and no 500.
