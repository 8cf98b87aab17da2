# Bug 133: a fork that no longer existed stopped every overwrite of its source

**How it showed.** Found by a trial, which killed a node just after a stream's only fork was deleted. Every `restore --prefix --overwrite` then failed that stream for its forks.

**The cause.** The fix of [bug 19](bug-19-prefix-restore.md) refuses for any fork reference. A crash can leave a stale one, and nothing checked those of a live stream that is not trimmed.

**The fix.** The refusal queues checks of the stream's references, as a refused fork or creation does. The message says to run the command again.

**The test** is `forks_that_were_deleted_just_before_a_crash_stop_no_overwrite`. Since [bug 620](bug-620-source-without-forks-was-not-kept.md), the first overwrite waits for those checks.

**The cost.** The first run still fails that stream, and leaves it as it is. Each refusal costs a call for each fork, in the background.

**Attempts to break it.** A trial reran the scenario with a kill just after a fork's deletion, and both streams were restored.
