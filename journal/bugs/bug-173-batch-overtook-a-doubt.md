# Bug 173: a Rust batch stored one stream's appends out of order

**How it showed.** Found by a trial. A batch of 10,001 appends to one stream took two requests. The first stalled, and ended as `UNKNOWN`. The second was stored, and then the first arrived.
A batch also splits at 64 reads or 16 MiB. Within one request, a stamped append was retried ahead of a plain one in doubt.

**The cause.** The client kept a retry from landing behind a later item. It did not keep a later item from landing before a late copy.

**The fix.** While a stream has a change in doubt, the batch sends none of its later changes, unless all are one producer's. They fail, with `Unavailable` if they were never sent.
TypeScript and Python send only one producer's appends for a stream.

**The tests** are `no_later_request_of_a_batch_overtakes_a_change_in_doubt` and `no_retry_overtakes_a_change_in_doubt`. Both fail without the fix.

**The cost.** After a lost answer, some items fail that were retried before, such as a stamped append behind its stream's creation.
