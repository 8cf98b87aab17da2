# Bug 183: `freshet trim --keep` could trim a later stream

**How it showed.** Suspected by a trial, and shown by the test. The stream was deleted and made again while the command ran. It dropped records of the new one that it had been told to keep.

**The cause.** It counted the records first, and looked the stream up afterwards.

**The fix.** It looks the stream up first, and its trim names that [last deletion](../../docs/batch.md#late-copies). It exits with 3 if the stream is gone.

**The test** is `a_trim_that_has_counted_one_streams_records_spares_a_later_stream`, which fails without the fix.

**The cost.** None.
