# Bug 421: `erasePrefix` says that nothing was done, after it has deleted a page

**Found by** an independent test of the clients.

**How it showed.** The node died between two pages, and the call failed with `unavailable`. Python's did too. Rust's call is for one page.

**The cause.** A later page's error was passed on as it was.

**The fix.** Once a page of streams has been erased, any failure is `unknown`.

**Its cost.** None.

**The test** is the shared case "the erasure of a prefix that fails after its first page does not say that nothing was done".
The finder's script now shows no harm.

**An independent trial** of the first fix. Read, and the script shows no harm.
