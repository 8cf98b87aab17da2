# Bug 453: `freshet append` ran on for minutes after a signal

**Found by** an independent test of the connectors.

**How it showed.** With a short line every 20 ms, it still stored new lines 15 s after SIGTERM. No release had this.

**Cause.** After a signal, [bug 413's fix](bug-413-append-on-a-signal.md) read on until a pause of 200 ms, or 64 KiB.

**Fix.** It asks once how much input is waiting, and reads only that.

**Cost.** None.

**Test.** `an_interrupted_append_ends_though_its_input_never_pauses`. The finder's script shows no harm.
