# Bug 652: a finished run was reported as lost

Found in the review of `d26fb34c`.

**How it showed.** Readers whose tail was on a frozen node, or whose store stalled, were told `worker_lost` about a healthy run.

**Cause.** The reader asked twice for the stream's end, and never compared that with its own position. Nor does the end show a beat that waits for the store.

**Fix.** In a silence the reader reads from its position, and goes on from whatever that gives. Before that it sends a claim that is always refused. With the store frozen, `inspect`, `read` and `look_up` answered in 10 ms, and only a refused change waited for the accepted beat.

**Still open.** A token that may only read cannot send that claim, so its reader takes a store that stalls for 7 s for a lost worker. No read tells it of an accepted record, so a fix needs the server. `test_a_store_that_stalls_does_not_make_a_worker_lost_to_a_mere_reader` is expected to fail.

**Cost.** One more request for each 3.5 s of silence.

**Test.** `test_a_reader_whose_tail_never_answers_gets_all_of_a_finished_run` and `test_a_store_that_stalls_does_not_make_a_worker_lost`.
