# Bug 761: the Rust client's handles dropped their guards in silence

**Found by** a tester of the clients.

**How it showed.** A keyed append through a claim was stored twice. A pinned handle's `erase` took a later stream of the name.

**Cause.** The claim's stamp replaced the key, and `erase` did not look at the pin.

**Fix.** A claim refuses a key. A pinned erasure checks its pin after each plan, and fails with `NotFound` once its stream is gone.

**Cost.** Two look-ups for a pinned erasure.

**Test.** `a_handle_drops_neither_a_key_nor_its_pin`.
