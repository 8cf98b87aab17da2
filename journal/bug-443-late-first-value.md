# Bug 443: an `appendAll` of a new name fails if its first value comes late

**Found by** a reading of [bug 320's fix](bug-320-append-all-undoes-an-erasure.md), of which it is a cost.

**How it shows.** An `appendAll` is to create its stream. Its first value comes after a purge, five minutes or 2,000 erasures. It fails with `not_found`, and stores nothing, though the name was never used.

**The cause.** Its first append names the look-up from when the call began. By then the shard may have forgotten whose deletions came after that, so it [must refuse](bug-290-late-first-record.md#refusals-of-other-names).

**It is open.** After a purge, nothing tells an erased name from an unused one: that is the purge's purpose. To take a newer look-up would bring bug 320 back, which is worse.
The five minutes alone could be lifted by a look-up that has a condition, which the client would renew each minute. Nodes have no such call.

**The test** is `an_append_all_creates_a_new_stream_after_a_purge`, which is expected to fail.
