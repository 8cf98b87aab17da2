# Bug 49: Clients stayed with a node that was cut off

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** TypeScript and Python clients with three URLs made no progress for as long as their node was cut from its peers.

**Cause.** They moved on only if an HTTP exchange failed. Such a node answers 200, with `unavailable` inside. Rust already moved on.

**Fix.** They move on after an item's or a line's `unavailable` or `unknown`, and when a node ends a response. Failures of one turn move the client once.

**Tests.** "Calls, tails and feeds leave a node that is cut off", in both.

**Cost.** While one shard is unavailable everywhere, the client goes round its URLs.

**Attempts to break it.** The code was read, and the original scenario was run again. So was a mixed run of producers and tails through lost answers, kills and pauses. Nothing was found.
