# Bug 785: an erasure succeeded, and left the kept streams that began with its prefix

**Found by** a tester of the fix of [bug 636](bug-636-kept-neighbour-blocked-an-erasure.md), before its release. After the deletion of `chat:42:a`, `erase --prefix chat:42:` exited with 0, and `undelete chat:42:` returned the records.

**The cause.** That fix hid every kept stream outside the prefix's segments, so none was left to refuse the erasure.

**The fix.** They are hidden only if the prefix ends in a letter or a digit, where an undo passes over them too. Otherwise they refuse the erasure, as in 0.4.0.

**The test** is `a_kept_stream_refuses_an_erasure_whose_prefix_ends_in_a_separator_other_than_a_slash`.
