# Bug 135: a revocation left tokens valid if the cluster's time was behind

**How it showed.** Found by a tester. The database's clock was 4 s or 10 minutes behind. `freshet tenant revoke` succeeded, and tokens from just before it went on appending.

**Cause.** The first fix of [bug 1](bug-01-wrong-clocks.md) dated a revocation by the cluster's time, while a token's `iat` is by its issuer's clock. A second revocation could also lower that date.

**Fix.** A revocation is dated by the cluster's time or the machine's, whichever is later, and never lowers the date.

**Tests.** `a_revocation_covers_the_present_second_though_the_clusters_time_is_behind` and `a_revocation_with_an_earlier_time_brings_no_token_back`. A reviewer saw both fail without the fix.

**Cost.** After a revocation by a clock that is ahead, new tokens are refused until that time has come, or the subject is forgotten.
