# Bug 399: a retry of `fork` brings an erased fork back

**Found by** an independent test of the clients.

**How it showed.** A fork's answer was lost, and the fork was erased before the retry. The retry made it again, with its source's records. All three clients did so.

**The cause.** A creation takes the newer deletion from a `deleted_since`, and did so even after an attempt in doubt.

**The fix.** A fork looks its name up first. After an attempt in doubt, `deleted_since` ends a fork as `unknown`. A plain `create` still goes on, since it brings back no record.

**Its cost.** A look-up for each fork.

Browsers, Bun and React Native resend a request by themselves, which hides the doubt. So there every `deleted_since` after a look-up ends the fork as `unknown`: "a fork that the runtime sends twice is not made again after its erasure".

**A second fix.** A token that may only fork was refused the look-up. It learnt of old deletions only from `deleted_since`, so it had to go on, and in those runtimes it undid the erasure.
The right to fork now allows the look-up of a name. That reveals a name's last deletion, as the refusal did already. All three clients already try the look-up, and keep the old way for nodes of 0.2.0.
"The same holds for a token that may only fork" in `resending.test.js` fails without this fix.

**The test** is the shared case "a fork whose answer is lost is made once, and not again after its erasure".
The finder's script now shows no harm.

**An independent trial** of the first fix. Read, and the script shows no harm.
