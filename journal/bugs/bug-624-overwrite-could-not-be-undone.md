# Bug 624: `restore --overwrite` could not be undone

**Found by** the review of `d26fb34c`. An operator followed the command's own advice, and the live streams' records since the backup were gone for good.

**The cause.** Only a deletion with the relay's term was kept, and a `Replace` has another term in that place.

**The fix.** Under [the rule](../decisions/what-is-kept.md), the owner keeps the stream of every `Delete` and `Replace`.

**The cost.** The replaced records stay for `--keep-deleted`. Their listing has no token's subject.

**The test** is `the_stream_that_a_restore_overwrites_is_kept`.
