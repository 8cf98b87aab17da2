# Bug 450: shortening a retention destroys records early

**Found by** an independent test of expiry. A stream with old records got a first retention of an hour, which was corrected to 30 s. All records were gone at once.
So was a record that had waited out 45 s of an outage, a second after its acknowledgement.

**The cause** was the fix of [bug 316](bug-316-shortened-retention.md), which judged records by their timestamps alone. An age counts from later after a first retention, a slow write or a replay.

**The fix** gives cohorts one invariant: a record's age counts from its timestamp or its cohort's beginning, whichever is later, or from at most 10 s after that.
A change of the retention never moves a beginning back, and a write that takes over 10 s begins a cohort even if the present retention would not need one. No format changes.

**The cost.** After a retention is lengthened, earlier records get the new retention's sixteenth of slack, as later ones do. They used to keep the old one's.

Release 0.2.0 did not keep the invariant. If it lengthened a first retention, or took over 10 s for a write, and this release shortens that retention, those records counted from their timestamps ([bug 474](bug-474-retention-that-an-earlier-release-lengthened.md)).

**The tests** are `a_first_retention_counts_from_its_change_however_it_is_corrected` and `a_shortened_retention_counts_from_when_a_slow_write_became_durable`.

**A later independent check.** Both cases pass. About 1,300 random changes of retention, through a kill and a stop, trimmed nothing early, but some records stayed up to 48 s too long. A retention that 0.2.0 has lengthened still ends early (474).
