# Bug 495: a shortened retention keeps a fork's inherited records too long

**Found by** the model of expiry, once another change had shifted its histories. A fork's retention was cut to 16 s, and a record that it had inherited was served 26 s after it was due.
An independent test of bug 450's fix had seen records stay up to 48 s too long, which may have been this.

**The cause.** The fix of [bug 316](bug-316-shortened-retention.md) knew no fork's time of creation, so inherited records counted as young as the fork's first own one.

**The fix.** Since [bug 450](bug-450-shortened-retention-destroys-records-early.md), a cohort's beginning has that time. So the special case is deleted. It costs nothing.

**The test** is `inherited_records_are_as_old_as_their_fork_under_a_shortened_retention`. The model's history failed without the fix.
