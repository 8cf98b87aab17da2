# Bug 302: a resume discarded the next owner's appends

**Found by** the review of `72a49042`, with its script `resume_discards_the_next_owners_appends.py`.

**How it showed.** A node died, and its successor died before its first checkpoint. The first WAL lost a batch. `cluster resume` then also gave up the second WAL, which was sound.

**The cause.** `Adopter::replay` stopped at an accepted gap, and the map then dropped all deferred WALs. A rebuild did the same.

**The fix.** Both now replay every WAL as far as it goes. The later entries build on the lost ones, so `write_bridges` looks each of their streams up in the earlier runs.
Where something is missing, it writes a row that is ranked where the lost batches were. The row marks the missing numbers as lost, and creates the stream if its creation was lost.
These runs are committed with the replay, in one transaction. So no format changes, and a node of 0.2.0 can take the shard at any moment. Numbers are skipped afterwards, as before.

A salvage would do the same repairs. But it rewrites the whole shard, and gives up damaged runs whose loss nobody has accepted.

The map keeps one gap for a shard, so one `resume` covers the gaps of all its WALs. The stop's message now names them all. A gap that arises after the last look is only logged.

**The cost** falls only on such a resume: one look-up for each stream in the later WALs, and a compaction.

**Its limits.**

- Sound batches that follow a gap in the *same* WAL are still given up, as the manual says.
- A stream whose earlier rows are in a damaged run gets no bridge, since that run may be restored. A read of its hole answers 500 until the shard is salvaged.
- A node of 0.2.0 that carries out the resume still discards the later WALs.

**The tests** are `a_resume_keeps_what_the_next_owner_has_appended_to_a_stream_that_lost_nothing`, which was the expected failure, and `crates/node/tests/cluster/later_wals.rs`.
The script gave `harm: 0` in one run. The tests in that file were not run without the fix.
