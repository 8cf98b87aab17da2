# Bug 404: a tail drops its start, and Python never awaits `on_end`

**Found by** an independent test of the clients.

**How it showed.** A stream that was given as an object without a start was read from its oldest record, whatever the tail's `last`. With an `async def on_end`, a stream's error vanished.

**The cause.** Only plain names got the tail's start, and the result of `on_end` was dropped.

**The fix.** A stream without a start of its own gets the tail's. `AsyncFreshet` awaits `on_end`, and `Freshet` refuses one that must be awaited.

**Its cost.** None.

**The test** is "a tail gives its start to a stream that has none of its own", with its twin in `test_runtimes.py`.
The finder's script now shows no harm.

**An independent trial** of the first fix. Read, and the script shows no harm.
