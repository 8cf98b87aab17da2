# Bug 132: a reference stayed narrowed after its fork's deletion was lost

Found by a trial. It came with the fix of [bug 105](bug-105-deleted-fork-in-a-chain.md).

**How it showed.** B forked A at 10, and C forked B at 2. B's deletion narrowed its reference to two records, and was then lost with a WAL. After `cluster resume`, D forked B and read all ten.
Once A was deleted, D answered 410 for all of them, even for the two that C still read.

**The causes.** Nothing widened a reference again. And a source served a fork's read only if one reference covered all of it.

**The fix.** The [repair](bug-107-erasure-misses-an-orphan.md) that follows a loss also widens references, to what their forks need and their sources still have, all the way up a chain.
Owners narrow nothing meanwhile, since a check that began earlier could undo that. A fork of a fork that is made during a repair has its ancestors' references restored first.
A source serves the beginning of a read as far as it keeps it, and only the rest is reported as lost.

Records that the source gives up between the lost deletion and the repair are lost to B, and to its later forks. B's deletion had been acknowledged by then, so the source had to give them up: until the loss is found,
it sees the same as if B's WAL were sound, and a purge must then remove them. That breaks no promise. The operator has accepted the loss of that WAL, and B's readers are told of the gap.

**The tests** are `a_fork_whose_deletion_was_lost_keeps_what_it_inherits_for_itself_and_for_new_forks` and `a_fork_whose_deletion_was_lost_is_told_of_no_loss_of_records_that_are_kept`,
which has such a gap. A review saw the first fail without the widening, and without the restoring for a new fork, and the second without the partial read.

**Its cost.** A repair makes two calls for each ancestor of each affected fork, and so does a new fork during a repair. A purge that has a reference to narrow waits for the repair.
