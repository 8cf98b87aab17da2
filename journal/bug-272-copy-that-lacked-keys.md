# Bug 272: `adopt-copy` took an incomplete copy for that of a running cluster

**How it showed.** By reading. A cluster has crashed, and the copy of its bucket lacks both objects of a batch that is newer than its writer's last heartbeat. `adopt-copy` ended the WAL there, fenced the later objects, and said nothing.

**The cause.** A copy of a running ring is [ragged](sealing-a-ring.md), so every missing key beyond the heartbeat's prefix was put down to that.

**The fix.** The heartbeat also says which keys the writer had made, and that is about 2 s of batches further. The database is copied first, so a whole copy has those keys, however ragged it is.
If it lacks more of them than a sealer excuses, nothing is fenced. The shards stop, name the key, and are served once it has been copied.

**The test** is `a_copy_ends_at_the_first_key_that_was_copied_too_early_unless_the_database_knows_better`. It used to give the heartbeat keys that were made long after it.

**What is left.** A key that was made after the last heartbeat, as in an outage of the database, may be missing from a whole copy of a running cluster too. So may a key hold an earlier lap. Those copies are the same, byte for byte.
