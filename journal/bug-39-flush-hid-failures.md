# Bug 39: `flush()` succeeded for a record that had failed

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** Sixteen Python threads each appended and flushed while the node was down. One flush raised, and 15 returned.
Rust's did the same, and TypeScript's never rejected.

**Cause.** A producer had one slot for a failure, which the first flush emptied.

**Fix.** Each flush has a report of its own. It begins with what no flush has reported, and takes in whatever fails while it waits. `unknown` outranks
other codes, which would say that nothing was stored. Another flush may have come and gone between a caller's append and its flush, so failures are
also kept for each thread or task in Python and Rust; in Rust for at least the last 100,000 that had any. A Rust record that is dropped unsettled now counts as failed.

**What is left.** TypeScript has no notion of a caller. There a flush that begins after another has reported a failure succeeds. The record's own
promise still rejects, into its handler or as an unhandled rejection. Failing every later flush would make a long-lived producer useless.
The same holds in Python and Rust for a flush in another task than the append. "A flush rejects for its caller's record, though another's has reported it" is expected to fail.

**Tests.** Those with "flush" in their names in `crates/client/tests/backlog/outcomes.rs`, `clients/python/tests/test_outcomes.py` and `clients/typescript/test/client.test.js`.

**Cost.** TypeScript's `flush()` can now reject.

**Attempts to break it.** In TypeScript, a record that was refused before it was queued, for its name or its value, rejected only its own promise, and the next
flush succeeded. That is fixed: "a flush rejects for a record that was refused before it was queued". Python and Rust fail in `append` itself.
