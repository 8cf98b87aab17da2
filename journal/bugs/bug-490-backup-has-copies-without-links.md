# Bug 490: a backup beside `restore --as` had copies that no erasure found

**Found by** an independent test of the operator's tools.

**How it showed.** A backup ran during a restore by prefix, with one node's cut a second late. A whole restore of it served over a hundred copies of erased streams, and a repeat of the erasure left them.

**The cause.** A copy's only link is a reference in its original's stand-in, in another shard. That shard was cut before the link, and the copy's after the import.

**The fix.** If a restored stream has changed within 30 s of the cuts, the backup makes one more round. It adds the links that this round has for its copies. A copy that has been deleted by then is left out, since its links are gone too.

To leave out every young copy was not chosen. After `--overwrite`, the backup would have no stream under a name that always had one.

**The cost** is that round, and two readings of the stand-ins, for a backup beside a restore or of a cluster that has been idle since one. No format changes.

**The test** is `a_copy_that_is_restored_between_two_cuts_goes_with_its_originals_erasure`.

## What is left

A copy does not name its original, so no repair finds it once an accepted loss has taken the stand-in's row. That needs a new field in heads. It is [bug 498](bug-498-loss-hides-a-restored-copy.md).
