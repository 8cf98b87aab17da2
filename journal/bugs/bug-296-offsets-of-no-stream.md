# Bug 296: an append in flight at a kill got an offset of no stream

**Found by** the review of `72a49042`.

**How it showed.** After a kill of their owner, plain appends were acknowledged with offsets whose second half was zeros. A later stream of the name accepted those, so a read skipped its records, and a trim destroyed them.

**Cause.** An `Ack` named no stream. Its tag travelled beside it, preset to the wildcard. A relay that found the append in the dead owner's WAL made an `Ack` of its own, and left the preset.

**Fix.** The tag is a field of `Ack`, so no code can make one without it. The relay takes it from the WAL's entry. `StreamTag` has no default any more.
Where a tag is not known yet, its place holds `StreamTag::unknown()`, which every stream and the parser of offsets refuse. So a forgotten tag now gives an error, and no loss.
The wildcard is left for callers' numbers, and for a subscription's link to a name without a stream. The simulation asserts that every acknowledgement names a stream.

**Cost.** An owner hashes 16 bytes once more for each append. No stored or sent byte changes: peers still send the tag beside the answer.

**Test.** `an_append_that_is_found_in_a_dead_owners_wal_gets_an_offset_of_its_own_stream`.

**An independent trial** of the first fix. Both reproducers pass. Over 50,000 offsets from appends, duplicates, closes and refusals were checked through kills and pauses, half of them on a restored cluster with a 0.2.0 owner. Each named its own stream.
