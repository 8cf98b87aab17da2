# Bug 38: Python after `fork()`

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** Four workers that were forked from a process with a producer acknowledged 100 records, and 25 were stored. The plain
client hung in a child. With the stock client's transport, children read each other's answers.

**Cause.** A child inherited the producer's ID and epochs, so its appends passed for another's retries. It also inherited open
connections and locks, but not the thread of the plain client's event loop.

**Fix.** `ProcessLocal` makes the dispatcher, the connections, the thread and the list of things to close anew in each process. The parent's
are kept but never touched, since closing one would unregister the parent's sockets from an `epoll` that both share. A process is told by its ID and
its depth of forks. The example's transport makes another of itself in a child. A child of `multiprocessing` flushes as it ends.

**What cannot be renewed** raises in the child: a tail or feed that the parent has begun, and a caller's own `transport` once the parent has used it.
A future that was unsettled at the fork is settled only in the parent.

**Tests.** The three on forking in `clients/python/tests/test_outcomes.py`, and "gives a forked process connections of its own" in `testing/conformance/clients/refusals.js`.

**Cost.** A few calls of `getpid` for each record. Not measured.

**Attempts to break it.** The code was read, and the original scenarios were run again. Only a forked child's exit status was wrong: see [bug 44](bug-44-python-at-exit.md).
