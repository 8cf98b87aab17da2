# Bug 817: streams that were kept before a rebuild returned after thousands of erasures

**Found by** reading, as a lead of [the trials](../measurements/trials-after-0-4-0.md). A rebuild ends every undo, since it forgets the erasures and the purge that were under way. After about 8,000 further erasures by prefix, the earlier kept streams could be brought back again.

**The cause.** The map knows a rebuild's time only as that of its oldest fence, and old erasures' fences are merged into that one.

**The fix.** A merge leaves the rebuild's time as a first entry that holds for no hash. Every look-up gives the same as before, also on a node of 0.4.0, so this need not wait for the cluster's version. A field of its own would have changed the map's format.

**The cost** is about 14 bytes in the map.

**The test** is `no_stream_that_was_kept_before_a_rebuild_returns_after_thousands_of_erasures`, which failed without the fix.
