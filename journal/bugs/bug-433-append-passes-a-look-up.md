# Bug 433: a later append passes an `appendAll` that waits for its look-up

**Found by** an independent attempt to break the clients' fixes.

**How it showed.** An `append`, or Python's `flush`, passed an earlier `appendAll` of a range, a set or a generator. No release had this.

**The cause.** [Bug 320's fix](bug-320-append-all-undoes-an-erasure.md) held values back until the look-up was answered.

**The fix.** No value waits for the look-up, which only serves to cover a wait for the first value. TypeScript and `AsyncFreshet` make none for a synchronous iterable.

**Its cost.** A generator that blocks its event loop is not covered before its first value.

**The test** is `test_no_later_append_passes_the_values_that_append_all_has`, with its twin in `producer.test.js`.
