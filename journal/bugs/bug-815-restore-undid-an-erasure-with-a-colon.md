# Bug 815: a restore undid the erasure of `chat:42:`

**Found by** a tester of the tools. All streams under that prefix had expired or were deleted for good. `erase --prefix chat:42:` exited with 0, and a restore brought them back.

**The cause.** A prefix is whole segments, so only stored names refused this one, and the log's marks covered none of the others. That was the rest of [bug 785](bug-785-erasure-passed-over-kept-streams.md).

**The fix.** A prefix that ends in neither a slash, a letter nor a digit gets one more mark, which covers every name that begins with it.
To refuse all such prefixes would have stopped programs whose segments end in `=` or `_`, as encoded IDs do.

**The cost.** 16 bytes in the log and in the map, and a restore hashes a name once more for each separator. After the erasure of `key=`, a restore also leaves out a deleted `key==`, and says so. A restore by 0.4.0 does not know the mark.

**The test** is `an_erasure_of_a_prefix_that_ends_in_another_separator_holds_in_a_restore`, which failed without the fix.
