# Bug 434: on a node of 0.2.0, an append's offset is missing, and so is the next condition

**Found by** an independent attempt to break the clients' fixes.

**How it showed.** TypeScript's `nextOffset` was `undefined`, which as an `ifNext` means no condition. Python raised `KeyError` after storing. No release had this.

**The cause.** Since the clients make up no offset, they took a receipt's without checking that it has one.

**The fix.** In its place they give a text that every node refuses, and that says to upgrade the nodes. The earlier fallback would fit any stream of the name.

**Its cost.** None.

**The test** is the shared case "a receipt without an offset gives no position that a node would take".

**Since removed,** with its test: the clients no longer run against nodes of 0.2.0.
