# Bug 454: under `timeout`, `freshet append` dropped its last lines

**Found by** an independent test of the connectors.

**How it showed.** About one run in ten ended in silence, with lines that it had read and not stored.

**Cause.** GNU `timeout` signals its child, and then its whole group. The command took the copy for a user's second signal, which ends it at once.

**Fix.** A signal within 500 ms of the first counts as the first.

**Cost.** A thread that waits for the first signal.

**Test.** `two_signals_that_arrive_together_count_as_one`. The finder's script shows no harm.
