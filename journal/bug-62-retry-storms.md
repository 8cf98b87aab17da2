# Bug 62: retries keep an overload alive after its cause has gone (open)

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it shows.** In `freshet-lab chaos failure-at-peak --variant nearly-full` a stream was away for 19.6 s. With `--clients impatient`
it was 60 s, and the overload lasted for 118 s.

**Cause.** [A refusal costs CPU](refusals-feed-themselves.md). Once enough clients are retrying, refusing them takes all of it, so the backlog
grows, and with it the retries.

**Test.** `an_overload_of_clients_that_retry_ends_once_its_cause_has`, in [the simulation](../testing/sim/src/peak/known_issues.rs), is
expected to fail. Three nodes at 60% of their cores get five times the load for 10 s. Its clients hang up after 3 s, and retry after 1.1 to 2 s
for ever. In the 15 s after the burst their backlog grows from 14,000 to 19,000, and in a longer run next to nothing was served
after 45 s. The test beside it has the same burst with clients that wait, and passes: they were back to normal after 20 to 25 s.

The peak suite misses this because its clients drop a request after three attempts.

**No fix was tried.** With a burst of 5 s on four nodes, clients that retried within 1 s never recovered, and those that paused for 1 to 4 s did in
25 s. So a `Retry-After` that grows with the rate of refusals might end it for clients that honour it, but
[one such attempt](refusals-feed-themselves.md#at-the-target-load) made real clusters worse. Dropping a queue that is older than its
client's timeout without parsing it, and sending deadlines to owners, are untried.
