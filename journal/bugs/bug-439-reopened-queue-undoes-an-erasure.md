# Bug 439: records that were sent before an erasure bring the stream back

**Found by** an independent attempt to break the clients' fixes.

**How it showed.** Two producers took turns in a stream, and one call was delayed past its erasure. The records created the stream again, and succeeded. No release had this.

**The cause.** [The fix of bug 334](bug-334-new-append-says-not-found.md) let a queue open again for another producer's record, without knowing when that was given.

**The fix.** That fix is undone, in all three clients.

**Its cost.** Bug 334 is open again.

**The test** is the shared case "a record that was sent behind another producer's brings no erased stream back".
