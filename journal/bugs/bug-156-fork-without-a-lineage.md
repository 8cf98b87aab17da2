# Bug 156: the repair of references stopped at a fork that had lost its creation

**How it showed.** Found by a trial on real processes. In a chain of A, B and C, a salvage lost B's creation and A's reference to B. After [the repair](bug-107-erasure-misses-an-orphan.md), an erasure of A left B and C,
and a deletion of A took the records that C had inherited.

**The cause.** The repair climbed from C to B, and asked B for its source. B no longer knew that it was a fork.

**The fix.** C names all of its ancestors, so the repair makes up B's lineage from C's, and goes on to A.

**The tests** are `an_erasure_deletes_a_fork_that_has_lost_its_creation_and_the_forks_that_tell_of_it` and `a_fork_keeps_what_it_inherits_through_one_that_has_lost_its_creation`.

**The cost.** None. By now B [keeps its lineage](bug-107-erasure-misses-an-orphan.md#a-fork-that-has-lost-its-creation), unless an earlier release wrote all of its rows. So the tests remove the copies from B's WAL.
