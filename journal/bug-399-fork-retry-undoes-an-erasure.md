# Bug 399: a retry of `fork` brings an erased fork back

**Found by** an independent test of the clients.

**How it showed.** A fork's answer was lost, and the fork was erased before the retry. The retry made it again, with its source's records. All three clients did so.

**The cause.** A creation takes the newer deletion from a `deleted_since`, and did so even after an attempt in doubt.

**The fix.** After such an attempt, `deleted_since` ends a fork as `unknown`. A plain `create` still goes on, since it brings back no record.

**Its cost.** A fork also ends as `unknown` if its first answer is lost, and that would have told of an old deletion. The caller may fork again. A look-up would avoid that, but a token that may only fork cannot make one. A browser that resends a request by itself hides the doubt.

**The test** is the shared case "a fork whose answer is lost is made once, and not again after its erasure".
