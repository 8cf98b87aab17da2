# Bug 652: a finished run was reported as lost

Found in the review of `d26fb34c`.

**How it showed.** Readers whose tail was on a frozen node, or whose store stalled, were told `worker_lost` about a healthy run.

**Cause.** The reader asked twice for the stream's end, and never compared that with its own position. Nor does the end show a beat that waits for the store.

**Fix.** In a silence the reader reads from its position, and goes on from whatever that gives. Before that it reads from an offset of no stream. With the store frozen, `inspect`, `read` and `look_up` answered in 10 ms, but a refusal waits for the accepted beat.

**A first fix** sent a claim that was always refused, which a token that may only read cannot do. The wrong guess was that only a change's refusal waits.

**Cost.** One more request for each 3.5 s of silence.

**Test.** `test_a_reader_whose_tail_never_answers_gets_all_of_a_finished_run`, and `test_stalled_store.py`, which freezes a real store under both kinds of token.
