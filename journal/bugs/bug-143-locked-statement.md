# Bug 143: a command waited for ever on a locked statement

**How it showed.** Found in a review of the fix of [bug 65](bug-65-commands-never-gave-up.md). With a lock on `freshet.log`, `verify` and `rebuild` were still running after 110 s.

**The cause.** Their calls timed out and were tried again, and a call that was given up counted as no failure.

**The fix.** Now it does.

**The test** is `a_command_gives_up_on_a_statement_that_is_never_answered`.

**The cost.** A lock of over a minute ends a command.

**Attempts to break it.** With `freshet.log` locked, a trial's `verify` and `rebuild` exited with 1 after about 65 s. `verify` came through a lock of 40 s.
