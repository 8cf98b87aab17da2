# Bug 646: a stale worker in a subgraph ended its successor

Found in the review of `d26fb34c`.

**How it showed.** A worker was refused in a subgraph, and stored that error in the parent. Its successor was then stale too.

**Cause.** Each namespace was fenced apart.

**Fix.** All namespaces are in one stream, under the run's one claim.

**Cost.** None beyond the claim's.

**Test.** `test_the_newest_run_wins_though_the_older_writes_first` and `test_a_subgraph_that_begins_late_does_not_join_the_newer_run`.
