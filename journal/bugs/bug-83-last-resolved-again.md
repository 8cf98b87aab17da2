# Bug 83: a tail with `last` skipped records when it reconnected

**How it showed.** Found by a trial. A slow reader tailed 5,000 streams with `last: 1`, and its node was restarted after some seconds. Over 3,200 streams
lacked two records that had been acknowledged meanwhile, with no error, in the TypeScript and the Python client.

**Cause.** The node fixed each start at once, but told it only with the stream's first records, which waited behind those of other streams. A client
without a line for a stream could only ask for `last` again.

**Fix.** Each stream with `last` gets an empty first line with its start, and the response has no record before all of those lines. So a client that has
given its caller a record knows every position, but for the case below. The TypeScript and Python clients need no change. The Rust client makes a request for each owner, and
waits for all of them to have their starts.

**Tests.** `a_batch_tail_tells_where_each_last_begins_before_it_gives_any_record` and `a_tail_of_several_requests_waits_a_moment_for_a_start_from_the_end`.

**Cost.** One more line for such a stream. A client that reconnects before a stream's first records now names a number, and gets `trimmed` if that has gone.

**What failed.** At first the wait had no limit. A trial found that one absent owner then silenced a new tail until its client gave up. Now the node stops waiting
when no start has come for 1 s, and the Rust client's requests wait for each other for 1 s.
`a_new_batch_tail_with_last_does_not_make_healthy_owners_streams_wait_for_a_dead_ones` failed without that.

**The second fix.** That left a stream whose owner is away or slow: it got its first line among the others' records, and a reader that reconnected before that line had `last` counted again.
Even without a reconnection, such a start could be counted after appends that followed the reader's first record.

Now the response's `Freshet-As-Of` says when the tail began. A start that the node finds after it has stopped waiting is counted back from the first record of that time or later.
A client that has given its caller a record names the time in each further request. The Rust client's requests share one time, and one that gets a start after
the first delivery asks again with it. The tests are `a_start_that_is_counted_late_skips_nothing…`, `a_start_that_comes_after_the_first_delivery_is_asked_for_again…`, and
"a tail that resumes before a stream's first line skips nothing" in TypeScript and Python. `a_reader_that_has_had_a_record_can_resume…` stood in for a client, and now sends the header as they do.

It costs one more read for each such stream. Like `since`, it goes by [the cluster's time](../../docs/architecture.md#the-time-of-day). A node gives no record for 1 s after that time while a start is open,
so an owner may be that far behind it. Nodes differ by more only through [bug 1](bug-01-wrong-clocks.md). A logical time will not do, since the node has not heard from the owner, and records carry none.

**A trial's attempt.** Through kills, stops and pauses, 16 slow tails of 1,500 streams with `last: 2` missed nothing. That was before the wait for the starts
had a limit, and before the second fix.

**Attempts to break the latest fix.** A trial's TypeScript and Python tails with `last` 0, 1, 2 and 9 began while an owner was paused or killed, with and without a cut connection. All 5,040 streams gave exactly the right records. Skewed clocks [were tried later](bug-160-as-of-across-a-step.md).
A review judged the changed test to be stricter.
