# Bug 46: A producer's retry brought back an erased stream

Found in the review of `070fa5e` that listed bugs 1 to 78.

The bare create below has since given way to [a look-up of the free name](../decisions/first-record.md), which keeps this bug shut in one commit.

**How it showed.** An append with `create` was stored, its answer was lost, and the stream was erased. The retry made the stream again, with the record.

**Cause.** All three producers sent `create` with every append.

**Fix.** A stream's queue begins with a bare create, and its appends never create. Dropping `create` only from retries would be free, but then a first attempt
that never arrived could not be told from an erased one, and every new stream's record would fail in a failover. For a caller's own items, Rust does drop it from a retry,
and does not repeat a create that has records.

If somebody else created the name again before the retry, the record was still stored there too. Since [bug 97](bug-97-late-creations.md), the create tells the producer the name's last
deletion. Its appends carry that, and fail with `not_found` after a later one, or `unknown` if they were in doubt. That takes no further call. The tests are
"a producer that creates puts no deleted record in a later stream", in all three clients.

**The producer without `create`** still sent a record before it had heard of its stream. Now its queue begins with a `look_up`, which gives the last deletion before that stream, writes nothing,
and needs only the right to append. So every queue has an opening, and every append a condition. Rust looks up first for a caller's own stamped appends too.
The tests are "a retry puts no deleted record in a later stream of the name", its like in Python and Rust, and "a producer stores once through every fault, though its name has been deleted".

Ways without that call were rejected. If an attempt with an unconfirmed condition is in doubt, and its retry learns of a deletion, nothing tells whether the deletion came before the attempt
or after it. With "no deletion" as the guess, a failover would fail the records of most streams of an old cluster. A bound from an earlier answer narrows that to names that were deleted since,
but does not close it. Such a bound is also either a logical time for each shard, or a time of day, on which no promise of safety may rest.

**Tests.** "A retry does not bring back a stream that was deleted" in TypeScript and Python, `a_producer_creates_a_stream_first_and_never_with_a_record`
and `no_retry_can_create_a_stream_with_records_that_may_have_been_erased`.

**Cost.** One more item and call whenever a producer with `create` takes up an idle stream. The median of 40 TypeScript appends, one at a time, to three nodes with the
stand-in store, on a busy machine, in three alternating runs:

| | Before | After |
|---|---|---|
| A new stream | 117, 124, 99 ms | 206, 199, 199 ms |
| One that exists | 96, 99, 94 ms | 101, 92, 113 ms |

Throughput was not measured. The published figures for producers that create streams are from before this.

The look-up costs a producer without `create` the same item and call. So records that each go to an idle stream take twice the items, also against a tenant's limit.
With a debug build on a very busy machine, one TypeScript append took 212, 217 and 196 ms before, and 206, 217 and 231 ms after. One append to each of 10,000 streams took
797, 900 and 567 ms before, and 1,033, 767 and 917 ms after. The nodes' CPU was not measured, and no published figure has been taken again.

**Attempts to break it.** The case that is left was reproduced with real nodes. Looking the stream up before a retry would only narrow it, and needs the right to read.
A token that may only append still creates streams, and appends to one that has other settings. With a TTL or a retention it gets `forbidden`, as [bug 76](bug-76-expiry-needs-a-right.md) wants.
The bare create also came through refused, lost and cut calls, in TypeScript and Python. Both checks are now tests.

**The changed tests** were checked in a review that only read them. "Thousands of streams" still counts its calls exactly, now six. "Through every fault" and "a failure says whether…" create their
streams beforehand, so that their faults hit the appends as they did, and "a producer creates its stream through every fault" covers the creation. They are as strict as before.

**More attempts to break it.** A trial had the requests and answers of 1,042 producers with `create` lost, and their copies replayed. None put a record in a later stream.
62,600 appends to live streams got no false `not_found`. The trial too judged the changed tests as strict as before.

**Attempts to break the latest fix.** A trial replayed 1,076 requests of producers without `create`, closings, trims and deletions after their names were used again, and none touched the later stream. Through kills and pauses, 35,572 appends were stored once and in order.
A review judged the changed tests as strict as before, but found that the look-up had given "appendAll stores nothing after a record that has failed" a race. That test now waits for its first call, as the review advised.

**The command line.** The author of the look-up noticed that `freshet append` looked its stream up anew after each pause in its input, and again for `--close`. So the rest of its input went to a later stream of the name,
which it then closed. It now looks up once, for one more call, and gives the result to its producer as `ProducerConfig::last_deletion`, and to the closing. It exits with 3 if that stream is gone.
`an_append_that_waits_for_input_neither_fills_nor_closes_a_later_stream` failed without either half.

**Without the fix,** a review saw `no_append_that_may_be_repeated_puts_a_deleted_record_in_a_later_stream` and `an_append_in_doubt_is_not_retried_on_a_later_stream` fail.

**Since then** the bare create has become a look-up of the name, and producers [remember their openings](../decisions/cheap-clients.md#remembered-openings). An append may create again, but only under the condition that was looked up.
