# Bug 803: a fork had its source's newest records and an older TTL

**Found by** a tester of the core. A fork raced with a batch that removed the source's TTL and then appended. In 4 of 60 races it got that record and the TTL, and expired.

**The cause.** The settings came from an inspection, and the records from the later `AddRef`. [Bug 606](bug-606-fork-had-older-annotations.md) had mended that only for annotations.

**The fix.** If the fork gets records or annotations that the inspection had not seen, the relay inspects the source again. If the settings differ, it begins another attempt.
Sending the settings with the reference would need a new format, and a second check of the client's right to inherit them.

**The cost.** One more call for a fork of a stream that is being written. It also fails if that stream is deleted in those moments. Settings that change and change back between the two inspections go unseen.

**The test** is `a_fork_has_no_ttl_that_was_removed_before_its_last_record`.
