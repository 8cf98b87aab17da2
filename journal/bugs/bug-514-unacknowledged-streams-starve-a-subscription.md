# Bug 514: 256 unacknowledged streams keep all others out of a subscription's wakes

**Open.** Nothing is lost.

**How it showed.** An independent check of the inventory found it. A worker left 260 streams unacknowledged, and got 135 wakes with the same 256. A healthy stream was in none.

**Cause.** A subscription's state is one record, with room for 256 pending streams. None of those is ever given up, and the feed waits behind them.

**No fix was tried.** The others could be kept in further records, and take turns.

**Test.** `unacknowledged_streams_keep_no_other_stream_out_of_a_subscriptions_wakes` is expected to fail.
