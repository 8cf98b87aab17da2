# Bug 451: events from `since=` garbled a character that two records share

**Found by** an independent test of the connectors.

**How it showed.** The first event began with the character's last bytes.

**Cause.** [Bug 335's fix](bug-335-events-garbled-text.md) reads the earlier records through the reader's own tail, which dropped them as too early.

**Fix.** A tail skips early records only until it has given one. Timestamps never fall, so no later record is early.

**Cost.** None.

**Test.** `a_reader_that_begins_at_a_time_within_a_character_gets_all_of_that`. The finder's script shows no harm.
