# Bug 720: `undelete` took too much, and said too little

**Found by** [A trial of the undo](../measurements/trial-of-the-undo.md). `undelete y/1` also brought back `y/10`. The review of `d26fb34c` added that it exited with 0 for a misspelt prefix, and that neither it nor `rm` named a stream that was not kept.

**The cause.** The prefix was any beginning of names, and a deletion's answer had no room for a reason.

**The fix.** A prefix that ends in a letter or a digit is whole segments. One that ends otherwise, as `order-` does, can cut no segment by accident. The command fails if the prefix covers nothing. The answer to a deletion has the reason, and the listing has the names of the tombstones that nothing is kept for.

**The test** is `rm_and_undelete_name_what_is_not_kept_and_a_prefix_takes_whole_segments`.
