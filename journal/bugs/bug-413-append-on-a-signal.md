# Bug 413: on a signal, `freshet append` dropped its last lines

**How it showed.** Found by the review of `72a49042`. Ctrl-C ended the command at once, with records that it had read and not stored, and without a word on how many were stored.

**The fix.** After SIGINT or SIGTERM, the command reads only what is waiting, up to a pipe's size. Its input then fails, which already stores every earlier record, reports their number, and skips `--close`.
The command looks for a signal again before it closes, so an end of input that the same Ctrl-C has caused does not pass for a complete input. A line without its end is not stored. A second signal ends the command at once.

**The test** is `an_interrupted_append_stores_what_it_was_given_and_closes_nothing`, which fails without the fix.

**A later independent check.** Read only. It seemed to heed an ignored SIGINT, and to end at once under timeout, which another test has shown (452, 454).

**A later independent check.** In 40 interrupted pipelines, no partial line was stored and nothing was closed. But the command heeds an ignored SIGINT (bug 452), runs on while input keeps coming (bug 453), and takes `timeout`'s doubled signal for two (bug 454).
