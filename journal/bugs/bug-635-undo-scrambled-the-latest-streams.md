# Bug 635: an undo scrambled the order of the latest streams

**Found by** the review of `d26fb34c`. Twenty chats came back with the undo's time as `changed_ms`.

**The cause.** A head's `changed` was both what clients see and the time by which feeds find a row.

**The fix.** A stream comes back with its own `changed`. Tables and feeds go by `last_event`, the later of that and the undeletion. Before version 4 a table still gets the undeletion's time as `changed`, for the feeds of 0.4.0.

**The cost.** A client that polls with `changedSince` does not see a stream come back. Feeds and live views do.

**The test** is `a_stream_comes_back_with_the_time_of_its_last_change`.
