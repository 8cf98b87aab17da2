# Bug 400: TypeScript's `flush` and `append` pass an earlier `appendAll`

**Found by** an independent test of the clients.

**How it showed.** `appendAll(name, [1, 2, 3])` and then `await flush()` succeeded with nothing stored. A later `append` was stored first.

**The cause.** `appendAll` awaited even an array's values, so it had queued nothing when it returned.

**The fix.** An array's values are queued at once. A flush also waits for any other synchronous iterable, but not for an asynchronous one, which may never end.

**Its cost.** An array is queued whole, even if the buffer is full.

**The test** is "neither a later append nor a flush passes the values that appendAll was given".
The finder's script now shows no harm.

**An independent trial** of the first fix. The script shows no harm. A Set or a range was still passed (433), which is mended.
