# Bug 373: JavaScript's producer ignores `ifNext` and `close`

**Found by** the review of `72a49042`.

**How it showed.** `producer.append(name, value, { ifNext })` stored its record whatever the stream held, and succeeded.

**The cause.** A producer's and a claim's `append` and `appendAll` never checked their options. Nor did `trim`, `close`, `delete` and the erasures.

**The fix.** All of them refuse an option that they do not know. For `append` that is a failed record, with the code `invalid`, so that `flush` reports it and nothing is stored behind it.

**Its cost.** One more check for an append that has options.

**The test** is "a condition that a call cannot keep is refused before any request".
The review's script `typescript_producer_drops_conditions_in_silence.py` now shows no harm.

**An independent trial** of the first fix. Read, and the script shows no harm.
