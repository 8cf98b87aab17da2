# Bug 85: `freshet feed` gave up streams whose lines were still in its pipe

**How it showed.** Found by a trial, with no fault. A second worker joined while the first one's reader had a backlog. For 10 s both readers applied
records of the same streams, out of order.

**Cause.** The fix of [bug 45](bug-45-feed-pipe-and-export.md) held back the position, but not the share.

**Fix.** When its share is due to change, `FeedWorker` gives no more events, and renews its lease until the queue is empty. So `next_with_backlog` now
takes a function that says how much has been taken.

**Test.** `a_worker_keeps_its_streams_until_their_lines_have_left_the_pipe`.

**Cost.** A new worker waits for the others' readers, and up to a second more.

**Attempts to break it.** Through kills, stops and pauses of three real nodes, four workers with slow readers joined and one was killed. None of 16,860 records
was missed, and no two readers overlapped on a stream. Several workers on one shared pipe were tried without a clear result.
