# Bug 126: a salvage told a stream's producers that it had been deleted

Found by a reviewer who read the code, and confirmed with a test.

**How it showed.** `accept-loss` gave up the row with a stream's creation, and the stream lived on. Its producer's next append was refused with `deleted_since`, which clients report as `not_found`.

**The cause.** A creation holds the time of [the name's last deletion](bug-97-late-creations.md), and a producer with `create` names that time in each append. The salvage put the shard's latest time in its place.

**The fix.** It takes the latest time that the older rows prove: that of a tombstone, or just after that which an earlier stream of the name had. So the producers of every stream that those rows know of are still refused.

A deletion that no sound row tells of is undone, like whatever else only the lost part recorded. No time could do better. A producer that names the time T may belong to the stream that survives, or to one that was
created and deleted just before it, in the same lost row. The surviving rows are the same in both cases.

**The test** is `a_salvage_that_loses_a_creation_tells_no_producer_that_its_stream_was_deleted`, which failed without the fix.

**Attempts to break it.** After a salvage had lost the creation of a reused name, a tester's producer stored its next append, and a late one for the earlier stream was refused.

**What is open.** After such a salvage, a late append for an earlier stream of the name is stored if no sound row tells of that stream any more. To refuse it would refuse the surviving stream's
producers in the other history above. `a_late_append_for_a_stream_that_a_salvage_has_forgotten_reaches_no_later_one` is expected to fail.
