# Bug 452: `freshet append` heeded a signal that it was started to ignore

**Found by** an independent test of the connectors.

**How it showed.** Behind `trap '' INT`, or as a script's background job, the command ended at Ctrl-C, without its input's last lines. No release had this.

**Cause.** [Bug 413's fix](bug-413-append-on-a-signal.md) installed its handlers whatever the process had inherited.

**Fix.** An ignored signal gets no handler.

**Cost.** None.

**Test.** `an_append_that_was_started_to_ignore_a_signal_stores_all_of_its_input`. The finder's script shows no harm.
