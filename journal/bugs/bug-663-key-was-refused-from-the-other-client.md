# Bug 663: a keyed append got `key_reused` when the other client repeated it

**Found by** the review of `d26fb34c`.

**How it showed.** Python stored `{"ship_to": "Zürich"}` with a key. TypeScript's repeat was told to use a new key.

**Cause.** A node compares bytes. Python escapes what is not ASCII, and writes small numbers with other exponents.

**Fix.** After `key_reused`, a client sends the append once more in the other client's spelling, if that differs. So no stored byte changes, and the keys of 0.4.0 match. One spelling for both would have needed this for those keys anyway. A digest of the parsed value would be a new stored format, and would have every keyed append parsed.

**Cost.** A key that really is reused may take one more call.

**What is left.** Objects whose keys are in another order are other values. TypeScript cannot repeat Python's `1.0`, since it has only `1`.

**Test.** The shared case `a key matches its repeat in either client's spelling of a value`.
