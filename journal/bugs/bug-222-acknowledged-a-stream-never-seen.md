# Bug 222: an acknowledgement hid the first records of a later stream

**How it showed.** Found by a trial, with no fault. A subscription named a stream that did not exist when a wake began. Within a second it was created, read by the worker, deleted and acknowledged.
When the name was used again, its first records were in no wake, in 10 of 10 trials.

**The cause.** The link had never seen the stream, and yet took its offset. So it could not tell that the next stream of the name was another.

**The fix.** A link without a stream is acknowledged only up to the tail that the wake has offered.

**The test** is `an_offset_of_a_stream_that_was_never_seen_hides_no_records_of_the_next`, which fails without the fix.

**The cost.** If such a stream stays, one more wake tells of the records that the worker has already read.
