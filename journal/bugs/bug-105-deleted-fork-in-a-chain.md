# Bug 105: a deleted fork in the middle of a chain kept all that it had inherited

**How it showed.** Found by a trial. A had ten records, B forked A at 10, and C forked B at 2. A and B were deleted. Two purges were confirmed,
and records 2 to 9, which no stream could read, were still in the bucket.

**The cause.** A soft-deleted fork kept its whole reference for as long as it had any fork.

**The fix.** When a reference is checked, a soft-deleted fork answers with the range that its own forks inherit, and the source narrows the reference
to that. Such a fork gets no new forks, so the range only shrinks, and a late step does no harm. A purge settles all references below a soft-deleted fork
first, where it used to stop at the first that was needed.

A backup cuts shards at different moments. So it could now hold a fork from before its deletion, and the source from after the narrowing, and the fork's
records would read as lost. The backup takes such a fork as deleted, as it does one whose reference is gone.

**The tests** are `a_purge_removes_what_only_deleted_forks_in_the_middle_of_a_chain_had_inherited`,
`what_only_a_deleted_fork_had_inherited_leaves_within_the_time_for_reclaiming` and
`forks_whose_records_a_later_cut_of_their_source_has_given_up_are_restored_as_deleted`. Each failed without its part of the fix.
`a_narrowed_fork_ref_never_widens_again_and_stays_dropped` tests the new step.

**Its cost.** A new kind of WAL entry, and new messages between nodes. A purge makes a call more for each reference that it settles, and settles
more of them. `freshet forks` shows the narrowed end for a deleted fork.

**Attempts to break it.** A trial grew random trees of about 1,200 forks, with 840 trims and 1,060 deletions, 460 of them racing a new fork, through
23 kills, stops and pauses, purges and 10 restored backups, and a chain of 60 forks made by the previous release. No living fork lost a record there.
But the trial found a regression, described next, and a cost. After all but 20 of a deleted fork's 3,000 or 9,000 forks were deleted and all nodes
were killed, the next purge took 42 and 59 s, against 11 s at 070fa5e (one run each, on a busy machine).

**A regression, found by a trial and fixed.** B's deletion narrowed its reference, and was then lost with a WAL. After `cluster resume`, B was live again.
Every later backup took the narrowed reference for proof of a deletion, and silently left out B and its new forks. Such forks now cause
one more round, as in [bug 20](bug-20-orphaned-forks.md), and those that are still visible in it are kept. So each backup makes that round while a
cluster has one. `a_fork_whose_deletion_was_lost_is_backed_up_though_its_reference_stays_narrowed` failed without this, with two streams of four in the backup.
Since [bug 132](bug-132-narrowed-for-a-lost-deletion.md) was fixed it passes without that round, so `a_fork_whose_deletion_was_lost_is_backed_up_before_the_repair` was added, which does not.

**Gaps.** At first a reference was one range. If B was trimmed between two forks, so that C inherits 0 and 1, and D 5 and 6, the records 2 to 4 stayed.
A reference now has gaps. Rows have no version, so one with gaps begins with an empty string, where an old one has its fork's name. Tables and WAL objects have new versions
all the same, so that an earlier release refuses them. Each gap takes 16 bytes of the source's head, and needs a fork of its own.
The tests are `a_purge_removes_what_lies_between_the_records_that_forks_of_a_deleted_fork_inherit`, which was expected to fail, and
`the_gaps_between_what_forks_inherit_pass_up_a_chain_and_through_a_backup`.

**The slow purge** broke no promise, since a purge has no time limit. It dropped a deleted fork's references one after another, with a write to the WAL for each.
It now checks a page of 64 at once. The trial's case with 3,000 forks then took 15 s, in one run of a development build on a busy machine.

**Attempts to break the latest fix.** In a trial's five random trees with trims, deletions, erasures and kills, the bucket held exactly the records that a model needs after each of 15 purges.
