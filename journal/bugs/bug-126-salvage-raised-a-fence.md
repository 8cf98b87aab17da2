# Bug 126: a salvage told a stream's producers that it had been deleted

Found by a review of the code, and confirmed with a test.

**How it showed.** `accept-loss` gave up the row with a stream's creation, and the stream lived on. Its producer's next append was refused with `deleted_since`, which clients report as `not_found`.

**The cause.** A creation holds the time of [the name's last deletion](bug-97-late-creations.md), and a producer with `create` names that time in each append. The salvage put the shard's latest time in its place.

**The fix.** It takes the latest time that the older rows prove: that of a tombstone, or just after that which an earlier stream of the name had. So the producers of every stream that those rows know of are still refused.

**The test** is `a_salvage_that_loses_a_creation_tells_no_producer_that_its_stream_was_deleted`, which failed without the fix.

**Attempts to break it.** After a salvage had lost the creation of a reused name, a trial's producer stored its next append, and a late one for the earlier stream was refused.

**The second fix.** If no sound row told of the earlier stream any more, a late append for it was stored in the present one, and a late deletion deleted that. This entry used to argue that no fix was possible,
since the surviving rows are the same whether or not there was such a stream. A review pointed out that they need not be. Now every entry carries a copy of its stream's time, so every row has it, and the salvage takes it from there.
The tests are `a_late_append_for_a_stream_that_a_salvage_has_forgotten_reaches_no_later_one`, which was expected to fail, and `a_salvage_that_loses_a_creation_keeps_the_time_of_the_names_last_deletion`.

Rows from before this fix have no copy, and are judged as above. Release `070fa5e` gave out no such times, so no request can name a stream that it deleted.

**Its cost.** Version 9 of WAL objects and tables. An entry takes 16 bytes more in memory. An entry or a row whose time is not zero takes a few bytes more, before compression.
