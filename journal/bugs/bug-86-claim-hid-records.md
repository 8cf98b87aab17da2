# Bug 86: a claim hid records from a subscription

**How it showed.** Found by a trial. While a subscription's dispatcher was away, a stream that its pattern matches got three records and was then
added by name. After a worker's claim, those records were in no wake.

**Cause.** Such a link names no stream until the feed has said where its new records begin. A claim inspects every link, and filled the stream in.
The feed could then only raise the tail.

**Fix.** For such a link, an inspection only raises the tail.

**Test.** `an_inspection_hides_no_records_that_the_feed_has_yet_to_show`.

**Cost.** Records that were claimed before the feed showed them may be offered twice.

**Attempts to break it.** Through kills, stops and pauses of three real nodes, 582 streams were added by name and removed while a worker kept claiming. All
1,736 records were in some wake.
