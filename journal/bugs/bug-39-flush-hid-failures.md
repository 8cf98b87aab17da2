# Bug 39: `flush()` succeeded for a record that had failed

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** Sixteen Python threads each appended and flushed while the node was down. One flush raised, and 15 returned.
Rust's did the same, and TypeScript's never rejected.

**Cause.** A producer had one slot for a failure, which the first flush emptied.

**The first fix.** Each flush has a report of its own. It begins with what no flush has reported, and takes in whatever fails while it waits. `unknown` outranks
other codes, which would say that nothing was stored. Another flush may have come and gone between a caller's append and its flush, so failures are
also kept for each thread or task in Python and Rust; in Rust for at least the last 100,000 that had any. A Rust record that is dropped unsettled now counts as failed.

**What that left.** TypeScript has no notion of a caller. There a flush that begins after another has reported a failure succeeds. The record's own
promise still rejects, into its handler or as an unhandled rejection. Failing every later flush would make a long-lived producer useless.
The same holds in Python and Rust for a flush in another task than the append. "A flush rejects for its caller's record, though another's has reported it" was expected to fail.

**Why no `flush()` can get that right.** Take these calls on one producer: an `append` that fails, a `flush` that reports it, and a second `flush`.
In one history a single caller makes all three, has dealt with the failure, and flushes what it has appended since. That must succeed: later records start afresh, and a producer is
to be kept for the life of a process. In the other, the first `flush` is somebody else's, and the second must fail. The library sees the same calls with the same arguments in both.
A context does not tell them apart either. Browsers have none. In Node.js and Python the other flush may have inherited the appender's, as a timer does, and the right one may lack it,
as the parent of an appending task does. Only the caller knows whose flush it is. It can say so today, by awaiting its own records, or with a producer of its own.
To fail every flush after a failure would be sound for the second history, and refuse the first, which works today.

**Tests.** Those with "flush" in their names in `crates/client/tests/backlog/outcomes.rs`, `clients/python/tests/test_outcomes.py` and `clients/typescript/test/client.test.js`.

**Cost.** TypeScript's `flush()` can now reject.

**Attempts to break it.** In TypeScript, a record that was refused before it was queued, for its name or its value, rejected only its own promise, and the next
flush succeeded. That is fixed: "a flush rejects for a record that was refused before it was queued". Python and Rust fail in `append` itself.

**A check of the argument.** A trial found the argument sound, given that a flush after a reported failure must succeed.

**The fix.** That premise was our own choice, and [bug 233](bug-233-producer-left-a-hole.md) dropped it. A producer is now cheap, so a caller has its own, and every flush after a failure fails. The tracking of callers is deleted, and the test passes.

**An independent check.** In [the check of bug 233](bug-233-producer-left-a-hole.md), each of 192 flushes failed if and only if a record of its own producer had.
