# Bug 274: a deleted erasure log let a restore bring back erased streams

**How it showed.** By reading. After `freshet rm _freshet/erasures`, or `erase --prefix _freshet/`, [a restore](bug-225-second-run-undid-an-erasure.md) saw a cluster that had erased nothing.
A log that a client had created with a TTL, before the first erasure, would have gone by itself.

**The fix.** No request may do more to that stream than read it or trim it, with any token or none. A restore notices a trim.

**Rejected.** Noticing the deletion at the restore. That works only if the backup has the log, and so not for a backup from before the first erasure.

**The test** is `no_command_removes_the_log_of_erasures`.
