# Bug 135: a revocation left tokens valid if the cluster's time was behind

**How it showed.** Found by a trial. The database's clock was 4 s or 10 minutes behind. `freshet tenant revoke` succeeded, and tokens from just before it went on appending.

**Cause.** The first fix of [bug 1](bug-01-wrong-clocks.md) dated a revocation by the cluster's time, while a token's `iat` is by its issuer's clock. A second revocation could also lower that date.

**Fix.** A revocation is dated by the latest of the cluster's time and the three clocks, and never lowers the date.

**What failed.** At first only the cluster's time and the machine's counted. A trial found that a node's slow clock holds both back after a stop.
A majority would not do either: two slow clocks and a right one look like two right ones and a fast one, and only the first must never leave a token valid.

**Tests.** `the_time_of_a_revocation_is_not_behind_while_any_clock_is_right` and `a_revocation_with_an_earlier_time_brings_no_token_back`. A review saw the second fail without the fix.
The first replaces a test of only two of those times.

**Cost.** A PUT and a HEAD for each revocation. A store that does not answer them within 5 s is left out.
After a revocation while any of the clocks is ahead, new tokens are refused until that time has come, or the subject is forgotten.

A review found the test that replaced the first to be stricter about clocks, but looser in one way: it does not go through HTTP.
`a_revocation_at_a_node_whose_time_is_behind_ends_the_tokens_of_this_second` does, and fails if the route takes the cluster's time.
