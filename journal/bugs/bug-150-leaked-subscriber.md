# Bug 150: a reader that had left kept its stream from expiring

**How it showed.** Suspected by a review of the code, and confirmed with a test. A tail's reader left while the owner was reading an object for it, and that object
was deleted meanwhile. The stream then counted as tailed for as long as the relay's link lasted, so its TTL did not run out.

**The cause.** The owner decides such a read again, by the new manifest. That subscribed the relay again, after it had unsubscribed.

**The fix.** Only the first decision subscribes. It costs nothing.

**The test** is `a_stream_expires_though_its_reader_left_during_a_read_that_was_retried`, which failed without the fix.
