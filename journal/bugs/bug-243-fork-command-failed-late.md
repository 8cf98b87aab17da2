# Bug 243: `create --fork-of` failed after it had forked

**The cause.** The command inspected the fork in order to print it. That second call needs the right to read, and a node.

**The fix.** The PUT's answer has all that is printed, now that it has `Freshet-Stream-Id`, and `Stream::fork_from` returns it. That saves a call.

**The test** is `a_fork_is_made_and_shown_with_a_token_that_may_not_read_it`.

**An independent check.** Forks of streams with a TTL, a fixed expiry, a retention and a trim were printed with the right settings and numbers. A token that may not read the fork, and a node that went away after its answer, both gave exit code 0.
