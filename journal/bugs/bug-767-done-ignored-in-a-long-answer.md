# Bug 767: `{"done": true}` was ignored in a long answer

**Found by** a tester of subscriptions.

**How it showed.** A receiver sent each wake back with `done`. From about 100 streams on, the same wake came after every lease, and the status stayed `active`.

**Cause.** An answer of over 16 KiB passed for a promise to call back.

**Fix.** The node keeps only an outline of the answer, without nested values and long strings, so it needs no more memory than before.
An object of over 3 MiB, or whose outline exceeds 16 KiB, is a failed delivery. An answer that is no object is not read on.

**Cost.** A receiver that calls back, but first answers with such an object, now has its wakes sent again.

**Test.** `a_long_answer_that_says_done_ends_its_wake` and `an_answer_beyond_the_limit_is_a_failed_delivery`.
