# Bug 645: a repeated PUT killed the run

Found in the review of `d26fb34c`.

**How it showed.** A second `store_run` at another worker ended with `worker_lost`, though both workers were well.

**Cause.** The successor fenced only the run's stream. The earlier worker's graph went on, wrote to the thread first, and so fenced the successor.

**Fix.** The newest run wins the thread. A fenced `store_run` cancels and closes its `events`. A fenced worker that reaches its graph only later cannot take the thread back: it stores a beat between seeing the thread's claim and replacing just that claim.

**Cost.** Within `store_run`, a run on an existing thread waits for a beat before its claim.

**Test.** `test_a_fenced_worker_stops_its_graph_before_it_fails` and `test_a_fenced_worker_that_reaches_its_graph_late_takes_no_thread`.
