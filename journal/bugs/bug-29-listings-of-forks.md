# Bug 29: listings of forks were charged to no pool

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** Thousands of `GET /v1/forks` at once, for a stream with 1,000 forks of long names, aborted its owner, and then the next one.

**The cause.** The owner built a page of 550 kB for each request, and kept it at the read barrier. Only reads reserved memory for their answers.

**The fix.** Every answer passes `Responder::reserve_for` before it waits for anything, and before its call has any effect, so an erasure's pages are
covered too. Its match names each kind of answer, so a new kind does not compile until it has a size. [Bug 28](bug-28-full-links.md) lists them all.

**Its cost.** None was measured. A client that gives up now gets 429 once its tenant's pages fill their share.

**The test** is `listings_of_forks_wait_for_the_owners_memory` in `crates/node/tests/cluster/links.rs`. Listings of forks and feeds have also joined the
attack on every pool, though with its one node that does not show this bug: see `testing/e2e/tests/security/memory.rs`.

**Attempts to break it.** The test fails if such a page reserves nothing. The original scenario did no harm after the fixes of bugs 63 and 79. A review found the changed attack on every pool stricter than before:
it has more attackers, and the same memory and assertions.
