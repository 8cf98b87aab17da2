# Bug 272: `adopt-copy` took an incomplete copy for that of a running cluster

**How it showed.** By reading. A cluster has crashed, and the copy of its bucket lacks both objects of a batch that is newer than its writer's last heartbeat. `adopt-copy` ended the WAL there, fenced the later objects, and said nothing.

**The cause.** A copy of a running ring is [ragged](../decisions/sealing-a-ring.md), so every missing key beyond the heartbeat's prefix was put down to that.

**The fix.** The heartbeat also says which keys the writer had made, and that is about 2 s of batches further. The database is copied first, so a whole copy has those keys, however ragged it is.
If it lacks more of them than a sealer excuses, nothing is fenced. The shards stop, name the key, and are served once it has been copied.

**The test** is `a_copy_ends_at_the_first_key_that_was_copied_too_early_unless_the_database_knows_better`. It used to give the heartbeat keys that were made long after it.

**That was not enough.** A key that was made after the last heartbeat may be missing from a whole copy of a running cluster too, and so the rest was called a limit. A trial then left four late keys out of a crashed
cluster's copy. `adopt-copy` exited with 0 and said nothing, 121 of 150 records were served, and the fences kept the missing keys from helping. The two copies are the same, but the operator knows which one it is.

**The second fix.** Before it deletes or fences anything, `adopt-copy` reads each WAL as a backup does, with every report and object as a witness. It refuses a gap, and can be run again once the keys have been copied.
`--of-running-cluster` has it cut as before, and log each cut. The test is `an_incomplete_copy_of_a_crashed_cluster_is_refused_until_it_is_whole`.

| Instead | Why not |
|---|---|
| Cut, say so, and skip the numbers | The fences would still destroy records that a second copy could have saved. |
| Adopt the copy, and let its nodes stop at the gap | A drill without the flag could not be adopted again. And a copy's objects have the times of their copying, which hides the newest from a sealer's listing. |

**The cost.** Drills need the flag, and the command surveys each WAL once more.

**What is left.** A copy that lacks a WAL's last writes and all that tells of them is [bug 25](bug-25-lost-end-of-a-wal.md).
