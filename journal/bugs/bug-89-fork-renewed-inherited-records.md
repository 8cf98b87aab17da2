# Bug 89: a fork's first append renewed the retention of all that it had inherited

Found by a trial. It came with the fix of [bug 23](bug-23-retention-before-acknowledgement.md).

**How it showed.** A fork with a retention of 8 s got its first record after 7 s, and served its inherited records until 15.5 s.

**Cause.** A fork's first cohort begins at the fork point, and also stands for the records before it. Since that fix, a new cohort replaces any that begins
among its records, and the first append's begins at the same number.

**Fix.** The oldest cohort of a whole head keeps the records before a cohort that would replace it. That holds for heads that are already stored, too.

The opposite fault was beside it: a fork whose creation was slow to become durable lost its inherited records early, since only its own were renewed.

**Tests.** `a_forks_first_append_does_not_renew_the_retention_of_what_it_inherited` and `inherited_records_age_from_when_their_fork_has_become_durable`.

**Cost.** None.

**Attempts to break it.** A trial read 256 forks and forks of forks 9,900 times, under kills and handoffs. No record went over 0.3 s early or over 1 s late.
