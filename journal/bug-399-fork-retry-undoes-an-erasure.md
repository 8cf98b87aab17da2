# Bug 399: a retry of `fork` brings an erased fork back

**Found by** an independent test of the clients.

**How it showed.** A fork's answer was lost, and the fork was erased before the retry. The retry made it again, with its source's records. All three clients did so.

**The cause.** A creation takes the newer deletion from a `deleted_since`, and did so even after an attempt in doubt.

**The fix.** A fork looks its name up first. After an attempt in doubt, `deleted_since` ends a fork as `unknown`. A plain `create` still goes on, since it brings back no record.

**Its cost.** A look-up for each fork. A token that may only fork cannot make one. Its fork also ends as `unknown` if the first answer is lost, and would have told of an old deletion.

Browsers, Bun and React Native resend a request by themselves, which hides the doubt. So there every `deleted_since` after a look-up ends the fork as `unknown`: "a fork that the runtime sends twice is not made again after its erasure".
That leaves a token that may only fork, in those runtimes. It learns of old deletions only from that refusal, so it must go on. `a_token_that_may_only_fork_undoes_no_erasure` is expected to fail.

**The test** is the shared case "a fork whose answer is lost is made once, and not again after its erasure".
The finder's script now shows no harm.

**An independent trial** of the first fix. Read, and the script shows no harm.
