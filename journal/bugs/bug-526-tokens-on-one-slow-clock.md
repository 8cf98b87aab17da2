# Bug 526: expired tokens work while every clock is slow

Found by an independent check of [the inventory](inventory.md)'s row s-8.

**How it showed.** A real node on SQLite and a directory had its clock set back by an hour. It answered a read with 200, 3 s after the token had expired by its issuer's clock. With a right clock it answered 401.

**Cause.** Since [bug 235](bug-235-slow-clock-and-tokens.md), an expiry is judged by the later of the machine's time and the cluster's. In a directory both come from one clock.

**What was tried.** No fix, and it has no test. A token's `iat` could show that the clock is behind, but an issuer with a fast clock looks the same.

**What is left is now [an assumption](../decisions/true-limits.md),** and that page names the test which has replaced any expected failure above.
