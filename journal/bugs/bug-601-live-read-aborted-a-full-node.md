# Bug 601: a live read aborted an overloaded node

**Found by:** the review of `d26fb34c`.

**How it showed.** A node of 256 MiB with 20,000 open reads and long-polls aborted within 11 s, in 13 of 13 runs.

**Cause.** The router asked twice whether the tenant had room, in the guards of two arms. Another thread freed memory in between, so a live read went to the ordinary handler, and reached its `unreachable!`.

**Fix.** It asks once (`9e7c40ac`). The ordinary handler now takes a `HandledRequest`, which cannot be a live read or an append. A `PUT` is likewise parsed into a create or a fork, where an `expect` had relied on an earlier look. Neither costs anything.

The other `expect`s of `door`, `http` and `request` were read. They rest on constants, or on the state of one request that only one thread changes, and none on two looks at shared state.

**Test:** `a_live_read_is_answered_though_its_memory_comes_and_goes`.
