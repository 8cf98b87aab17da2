# Bug 187: many readers of many small appends exhausted a node

**How it showed.** Found by a trial. 6,000 tails of one stream and batches of 10,000 small appends to it took a node with `--memory 256MiB` to 620 MiB.
Other tenants waited for 8 to 11 s, and once the node was sealed.

**The cause.** An update was counted against memory once, but each reader's buffer held a pointer to it, and up to 8,000 such. Every update was also offered to every reader,
even to those that had fallen behind and would take none.

**The fix.** A stream's readers share 4,096 places in their buffers, and each has at least 32. A reader that has fallen behind is offered nothing until it reads again.

**The test** is `many_readers_of_one_stream_are_passed_few_updates_before_they_must_catch_up_by_reading`, which fails without the fix.

**The cost.** Where a stream has over 128 readers on a node, a burst of over 32 appends can make each of them read from the owner once.

**What failed.** That fix alone made it worse, as another trial showed: unread tails took the node to 2,438 MiB. All readers now caught up by reading, at once, and each read copied a span for every append,
which was counted only by its records' bytes. So a tail counts its chunk's spans too, one that has lagged waits for a permit of its response before it reads, and a tail's read of the runs takes 64 spans from memory at most.
At first that limit applied to every read. CI then saw the npm client, which makes one request with `live: false`, get 138 of a stream's 200 records.
The test is `a_small_stream_is_read_in_one_response_though_many_appends_follow_its_checkpoint`.

The first script, read and unread, now peaks at 87 MiB, and the other tenant waits 0.3 s. The test is `thousands_of_tails_that_lag_behind_a_burst_of_tiny_appends_take_turns_to_catch_up`.
The count of spans has `a_stalled_batch_tail_is_charged_for_the_spans_of_the_tiny_appends_that_it_has_read_ahead`, and the limit `a_tail_that_reads_from_a_checkpoint_takes_few_of_the_appends_that_follow_it`.
Thousands of readers with a connection each have no common permits, and were not tried.
A trial then lost no record under lagging tails and faults, but saw a tail of several streams catch up on 600,000 tiny appends 30 to 80% more slowly, and one response end early, as it may when memory is short.
