# Bug 815: a restore undid the erasure of `chat:42:`

**Found by** a tester of the tools. All streams under that prefix had expired or were deleted for good. `erase --prefix chat:42:` exited with 0, and a restore brought them back.

**The cause.** A prefix is whole segments, so only stored names refused this one, and the log's marks covered none of the others. That was the rest of [bug 785](bug-785-erasure-passed-over-kept-streams.md).

**The fix.** A prefix that ends in a colon gets one more mark, which covers every name that begins with it.

**The first fix** did so for every ending but a slash, a letter or a digit. A tester then erased `users/ann_`, and restores left out the deleted `users/ann_b/chat`. Encoded IDs end in `_`, `-` and `=`, so those stay whole segments, as the manual says.
To leave the mark out if the prefix has a stream would not do, since a repeat finds none.

**The cost.** 16 bytes in the log and in the map, and a restore hashes a name once more for each colon. A restore by 0.4.0 does not know the mark.

**The test** is `an_erasure_of_a_prefix_that_ends_in_a_colon_holds_in_a_restore`, which failed without the fix.
