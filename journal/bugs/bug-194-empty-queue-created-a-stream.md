# Bug 194: a failed `appendAll` created its deleted stream again

**How it showed.** Found by a trial, which attacked the fix of [bug 171](bug-171-sequence-outlived-its-stream.md), with no fault. A stream was deleted while `appendAll` or `append_all` paused, and then values came 2 ms apart.
The call failed with `not_found`, but in 37 of 40 runs a producer with `create` then made the stream again, empty.

**The cause.** The look-up failed all of the queue's records, and made its opening due again, for the sake of other records. A value that had come meanwhile had given the queue another turn.
With no first record to forbid it, that opening was a creation.

**The fix.** An empty queue sends no opening. Rust's producer gives turns to names, whose queue is gone by then.

**The tests** are "appendAll brings no stream back if a value comes during its look-up", in TypeScript and in Python. Both fail without the fix. The trial's case now gives 0 of 40.

**The cost.** None.
