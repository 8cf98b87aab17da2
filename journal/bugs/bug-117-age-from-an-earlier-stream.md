# Bug 117: the simulation counted a record's age from its copy in an earlier stream

**How it showed.** Found in a run of fresh seeds. At `d01da9af`, `freshet-sim --seeds 1 --from 96000521 --log-stores 3` failed with "record 15 of s2 outlasted its retention".

**The cause** is in the test. Since [bug 23](bug-23-retention-before-acknowledgement.md), a record ages from when a client first heard of it. A producer's retry had stored this one
again in a later stream of the name, and the check took the time from the earlier stream.

**The fix.** An answer tells of a record only if it gives it the same number, or none, and does not come before the record's timestamp. No other answer can be about that record.

**The test** is `a_record_does_not_age_from_its_acknowledgement_in_an_earlier_stream_of_the_name`. The seed fails without the fix, and passes with it on the same node.

**The cost.** None.

**Attempts to break it.** A trial saw the seed fail before the fix and pass after it, and judged the check as strict as before: it drops only answers that cannot be about the record.
