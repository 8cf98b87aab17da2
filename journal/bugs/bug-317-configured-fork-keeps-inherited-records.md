# Bug 317: a fork's inherited records outlast their retention after a change of settings

**Found by** the review of `72a49042`. After a `PATCH`, a first append and an eviction, a fork served its inherited records for up to twice their retention.

**The cause.** The cohort of the inherited records and that of the first append begin at the same number. Only a head with a creation kept both, though a delta with new settings has all cohorts too.

**The fix** treats every delta with settings alike, at no cost. A delta that 0.2.0 has stored stays as it is, and errs on the late side.

**The test** is `inherited_records_are_as_old_as_their_fork_after_a_change_of_settings_and_an_eviction`.
The review's script `configured_fork_keeps_inherited_records.py` gives 0.

**An independent trial** of the first fix. The script gives 0.
