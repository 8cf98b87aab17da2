# Bug 46: A producer's retry brought back an erased stream

**How it showed.** An append with `create` was stored, its answer was lost, and the stream was erased. The retry made the stream again, with the record.

**Cause.** All three producers sent `create` with every append.

**Fix.** A stream's queue begins with a bare create, and its appends never create. Dropping `create` only from retries would be free, but then a first attempt
that never arrived could not be told from an erased one, and every new stream's record would fail in a failover. For a caller's own items, Rust does drop it from a retry,
and does not repeat a create that has records.

**What is left.** If somebody else creates the name again before the retry, the record is stored there too. Ruling that out needs the stream's ID in an append,
which would break deployed clients' binary batches. "A retry puts no deleted record in a later stream of the name" is expected to fail.

**Tests.** "A retry does not bring back a stream that was deleted" in TypeScript and Python, `a_producer_creates_a_stream_first_and_never_with_a_record`
and `no_retry_can_create_a_stream_with_records_that_may_have_been_erased`.

**Cost.** One more item and call whenever a producer with `create` takes up an idle stream. The median of 40 TypeScript appends, one at a time, to three nodes with the
stand-in store, on a busy machine, in three alternating runs:

| | Before | After |
|---|---|---|
| A new stream | 117, 124, 99 ms | 206, 199, 199 ms |
| One that exists | 96, 99, 94 ms | 101, 92, 113 ms |

Throughput was not measured. The published figures for producers that create streams are from before this.

**Attempts to break it.** The case that is left was reproduced with real nodes. Looking the stream up before a retry would only narrow it, and needs the right to read.
A token that may only append still creates streams, and appends to one that has other settings. With a TTL or a retention it gets `forbidden`, as [bug 76](bug-76-expiry-needs-a-right.md) wants.
The bare create also came through refused, lost and cut calls, in TypeScript and Python. Both checks are now tests.

**The changed tests** were checked by a reviewer, by reading. "Thousands of streams" still counts its calls exactly, now six. "Through every fault" and "a failure says whether…" create their
streams beforehand, so that their faults hit the appends as they did, and "a producer creates its stream through every fault" covers the creation. They are as strict as before.
