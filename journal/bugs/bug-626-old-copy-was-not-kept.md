# Bug 626: a stream that 0.3.0 had restored was never kept

**Found by** the review of `d26fb34c`. Twenty plain streams that 0.3.0 had restored were deleted for good, after an upgrade and a purge.

**The cause.** Such a copy names no ancestors, whether or not it has any. Its deletion let the reference go by which an ancestor's erasure would find it, so none was kept.

**The fix.** The copy is kept, and a check takes a kept copy for one that exists. So the reference stays, and the erasure releases the copy through it.

**The test** is `a_copy_that_names_no_ancestors_is_kept_until_the_erasure_of_one_that_refers_to_it`.
