# Client tests that failed now and then

**Found by** a run of CI that failed in `scripts/clients`. Only the end of its output was kept, and that named no test. So **which test failed then is not known.** `scripts/test` now ends with the last lines of each failed step, and the names of its failed tests.

The two newest tests of feeds were the first suspects. They passed 24 runs of 24 on a crowded machine. A run of the whole suite on six cores that compilers also used showed these:

| Test | Cause | Mend |
|---|---|---|
| "nginx sends no burst to a node that has frozen since its last checks" | A request's ninth lot is not checked. With one node of three frozen, one of the test's 200 requests gets that far in 1% of runs by arithmetic, and more often if the checks of well nodes time out. In a long burst on busy cores, all 752 requests that reached the frozen node were on their last lot. | The test demands nine lots, and that no checked one reaches the frozen node. |
| `test_a_run_outlasts_its_worker_and_its_streams_owner` | The run could finish before the test had read far enough to kill its worker. | The first worker's model falls silent, and waits for the kill. |
| `test_outcomes.py`, and "every client behaves alike" | Each is one file under one timeout, which it reached. The new test of an undone deletion had added 10 s to the first, since it waited for two checkpoints. | That test went with the feed's look-ahead, and slow new cases have files of their own. |

The first is the only one that also fails on quiet cores.

## The search over following pages

That newer test failed in a later run of CI, and then in 2 runs of 20, always with seed 3. A page asks, leaves, and edits an earlier question, which drops its own new one. The edit's post overtakes the question's, so the question is stored as already dropped, with its answer.
The test excused the answers to a page's own turns, but only of those that had a number at the click. It now also excuses the answer to a question that an earlier turn of the same page drops by its ID.
A first mend excused every question that its page had ever dropped, and an independent reader found that this covered every regeneration's new answer too.

## Two tabs of the chat example

That test failed in 2 runs of 66 on a crowded machine, with an error that had no stack. The example's server had asked the node that was being killed for the chat's owner, and the page took the resulting 503 for JSON. The server now asks another node.
