# Bug 171: `appendAll` undid an erasure, or went on in a later stream

**How it showed.** Found by a trial, with no fault. A stream was deleted between two values of `appendAll` or `append_all`. The call succeeded, and the rest was in a new stream of the name.
In a chat that was cleared in mid-answer and asked anew, both turns had the number 0, so `storeAnswer` mixed the deleted answer into the new one.

**The cause.** A slow iterator lets the stream's queue run empty, and each new queue created the stream or looked it up afresh. [Bug 46](bug-46-retry-undid-an-erasure.md) had mended only `freshet append`.

**The fix.** The records of one call are a sequence, which keeps the last deletion that its first record was sent with. In `storeAnswer` that is the question. A queue that opens for a later record only looks
its stream up, and the record fails with `not_found` if there is none or a later one. Other records of that queue go on. Rust has no such call, and `ProducerConfig::last_deletion` for the purpose.

Giving the sequence's last deletion to the new queue would save the look-up. But a stale sequence would then fail the records that queue behind it, such as the new chat's.

**The tests** are "appendAll brings no deleted stream back, and goes on in no later one", two like it in Python, and "the answer of a chat that was cleared is not mixed into the next". All fail without the fix.

**The cost.** A sequence also fails if its stream expires between two values. Separate `append`s still go to whichever stream has the name.
