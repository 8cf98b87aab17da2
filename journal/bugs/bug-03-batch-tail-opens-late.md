# Bug 3: a batch tail opened its streams late

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** In a `/v1/tail` of hundreds of streams, those late in the list expired under a slow client, and `last: 0` began
late. After a brief shortage of memory the response fell silent for good. Streams of healthy owners waited behind a dead owner's.

**Cause.** A stream was opened only once it had one of the response's 64 permits, and it kept that permit while it waited for its
owner, or for a record after its empty first chunk had been dropped for lack of memory.

**Fix.** Each stream's task starts with the response, and calls `Tail::locate`: a subscription without records, which pins the stream's ID
and its start. An empty first chunk needs no permit. A permit covers only `Tail::try_read`, which gives up
when the owner refuses or is out of reach. The stream then waits in `locate` again, without a permit.

**Tests.** The tests of batch tails in `crates/node/tests/cluster/http_reads.rs`.

**Cost.** One more round trip before the first chunk of a stream that has records to read. All of a tail's cold streams are loaded at
once, within their owners' memory for waiting calls.

**Attempts to break it.** An owner that was within reach, but whose GETs hung, took all 64 permits, and a healthy owner's streams waited.
`a_batch_tail_does_not_make_healthy_owners_streams_wait_for_a_slow_ones` failed for that. The permits are now divided among the owners. So a response
can hold one chunk for each owner, all charged to the pool for responses, and streams that happen to share an owner catch up fewer at a time.
Trials found two more faults: bugs [83](bug-83-last-resolved-again.md) and [90](bug-90-last-and-a-trim.md).

**A trial's attempt.** With the GETs of one of three real owners hung, the others' 400 streams arrived within 0.3 s, and the rest whole afterwards.
