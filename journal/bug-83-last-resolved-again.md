# Bug 83: a tail with `last` skipped records when it reconnected

**How it showed.** Found by a tester. A slow reader tailed 5,000 streams with `last: 1`, and its node was restarted after some seconds. Over 3,200 streams
lacked two records that had been acknowledged meanwhile, with no error, in the TypeScript and the Python client.

**Cause.** The node fixed each start at once, but told it only with the stream's first records, which waited behind those of other streams. A client
without a line for a stream could only ask for `last` again.

**Fix.** Each stream with `last` gets an empty first line with its start, and the response has no record before all of those lines. So a client that has
given its caller a record knows every position. The TypeScript and Python clients need no change. The Rust client makes a request for each owner, and
delivers nothing until all of them have their starts.

**Tests.** `a_batch_tail_tells_where_each_last_begins_before_it_gives_any_record` and `a_tail_of_several_requests_delivers_nothing_while_a_start_from_the_end_is_open`.

**Cost.** One more line for such a stream. A client that reconnects before a stream's first records now names a number, and gets `trimmed` if that has gone.

**Left.** While the owner of one stream with `last` is away, a new tail gives no records of the others either. A tail that resumes names numbers, and does not wait.
`a_new_batch_tail_with_last_does_not_make_healthy_owners_streams_wait_for_a_dead_ones` is expected to fail. A time limit on that wait would bring the
skipped records back. Having both needs a start that counts from the end as of an earlier time, which the protocol lacks.
