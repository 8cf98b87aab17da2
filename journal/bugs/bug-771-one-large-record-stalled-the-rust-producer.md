# Bug 771: one record that was too large stalled the Rust producer

**Found by** a tester of the tools.

**How it showed.** One line over `--max-record-size`, with 200,000 behind it, kept `freshet append` busy for 74 to 112 s, where 2 s are usual.

**Cause.** The producer finds that record by halving its append again and again. Each time it sent all later appends too, and those waited 2 s at the owner for their refused predecessor.

**Fix.** The two halves are sent alone, each once the append before it is stored. The tester's command went from 102 s to 2.0 s.

**Cost.** Two more round trips for each halving.

**Test.** `nothing_is_sent_behind_the_halves_of_an_append_that_was_too_large`.
