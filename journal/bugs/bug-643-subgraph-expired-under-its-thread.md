# Bug 643: a subgraph expired under its thread

Found in the review of `d26fb34c`.

**How it showed.** With `ttl`, a subgraph that waited for an approval began again, and the approval went to a question that the user had refused.

**Cause.** Each namespace had a stream with its own TTL, and `get_state` renewed only the root's.

**Fix.** A thread is one stream. In a thread that 0.4.0 began, a load of the root also renews the old streams that the thread can still need.

**Cost.** With `ttl`, such an old thread costs a listing in each load.

**Test.** `test_a_thread_with_subgraphs_has_one_ttl` and `test_a_load_renews_the_streams_of_subgraphs_that_the_thread_still_needs`.
