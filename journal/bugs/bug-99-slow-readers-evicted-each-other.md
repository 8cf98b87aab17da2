# Bug 99: workers with slow readers never got through a backlog

**How it showed.** Found by a trial, with no fault. Two of `freshet feed --group`, whose readers took 100 lines a second, printed the same records for
five minutes, and 3,000 others never.

**Cause.** The command made no commit while it wrote a change, which can take longer than the lease. So each worker's next commit evicted the other.

**Fix.** It writes on another thread, and runs the new `FeedWorker::keep_lease` meanwhile.

**Test.** `a_worker_renews_its_lease_while_its_pipe_is_full`.

**Cost.** A change of threads for each event. A reader that hangs keeps its share until it is stopped, as in TypeScript and Python.

**Attempts to break it.** Two slow readers got through all 18,000 records. But the first fix let the command end in the middle of a line if the cluster was
away: `a_worker_that_loses_the_cluster_finishes_its_line`.
