# Bug 525: SIGHUP dropped the last lines of `freshet append`

**Found by** an independent trial of [bug 454's fix](bug-454-timeout-killed-append.md).

**How it showed.** SIGHUP, which a closing terminal sends, ended the command at once, without the lines that it had yet to store.

**Cause.** Only SIGINT and SIGTERM were caught.

**Fix.** SIGHUP ends the input as those do. Under `nohup` it stays ignored.

**Cost.** None.

**Test.** `an_append_whose_terminal_hangs_up_stores_its_last_lines`.
