# Bug 302: a resume discards the next owner's appends

**Open.** **Found by** the review of `72a49042`, with its script `resume_discards_the_next_owners_appends.py`.

**How it shows.** A node dies, and its successor dies before its first checkpoint. The first WAL loses a batch. `cluster resume` then also gives up the second WAL, which is sound.

**The cause.** `Adopter::replay` stops at an accepted gap, and the map then drops all deferred WALs. A rebuild does the same.

**A way to fix it,** from reading alone: go on with the later WALs, and commit `CutShort` as now, which changes no format. But their entries build on the lost ones.
So the run that skips numbers must also mark the holes, and repair the heads of streams whose creation was lost, as a salvage does. No fix has been tried.

**The test** is expected to fail: `a_resume_keeps_what_the_next_owner_has_appended_to_a_stream_that_lost_nothing`.
