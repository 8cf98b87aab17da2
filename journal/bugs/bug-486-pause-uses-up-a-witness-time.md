# Bug 486: a pause used up the time that a witness has to answer

**Found by** reading the code of [the WAL's witnesses](../decisions/witness-outside-the-store.md).

**How it showed.** A writer that was paused while it told a peer acknowledged its batch on waking, with no witness. Likewise a recovery could go on without a testimony, after a pause or while its compute threads were busy. A store that had forgotten the batch then went unnoticed.

**The cause.** The time ran on while the asker did nothing, and a question takes a handshake of several exchanges.

**The fix.** A recovery asks from the control thread. Both waits are counted in five steps, and a pause of any length uses up only one.

**The cost** is a few more timers while a witness is late.

**The test** is `a_pause_does_not_use_up_a_writers_patience_with_its_witnesses`, which failed without the fix. The choice of thread has no test, since a paused clock has only one.
