# Bug 237: a reader's fork blocked its owner's erasure

**How it showed.** A token that could read one of another tenant's streams forked it into its own prefix. The owner's erasure then exited with 5, and the name answered 409 for good.

**The cause.** A fork changes its source, which must keep its records and its name from then on. Yet it needed only the right to read that.

**The fix** asks for the right `fork` on the source as well. The alternative was to let an erasure delete any fork, but then a stream's writer could destroy what others have appended to theirs.
Forks that readers have made before stay, and a token that may delete them erases them.

**The test** is `a_fork_needs_the_rights_to_read_and_fork_its_source_and_to_write_its_own_name`.

**An independent check.** On a real node a reader's fork got 403. The promise check now expects that, and its churn found no request that got beyond its token.
