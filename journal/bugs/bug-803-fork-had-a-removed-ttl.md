# Bug 803: a fork had its source's newest records and an older TTL

**Found by** a tester of the core. A fork raced with a batch that removed the source's TTL and then appended. In 4 of 60 races it got that record and the TTL, and expired.

**The cause.** The settings came from an inspection, and the records from the later `AddRef`. [Bug 606](bug-606-fork-had-older-annotations.md) had mended that only for annotations.

**The fix.** If the fork gets records or annotations that the inspection had not seen, the relay inspects the source again. The fork takes those settings, as one at an earlier offset would.
A first fix began another attempt if they differed. A tester then got 503 for 16 of 20 forks of a stream whose writers kept putting off its expiry.
Sending the settings with the reference would need a new format, and a second check of the client's right to inherit them.

**The cost.** One more call for a fork of a stream that is being written. It also fails if that stream is deleted in those moments.

**The tests** are `a_fork_has_no_ttl_that_was_removed_before_its_last_record` and `a_stream_whose_writer_keeps_changing_its_ttl_can_be_forked`.
