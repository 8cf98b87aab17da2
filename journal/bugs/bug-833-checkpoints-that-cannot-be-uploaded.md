# Bug 833: a writer whose checkpoints alone cannot be uploaded is never sealed

**Open.** No record is lost. **Found by** the review of `d26fb34c`, by reading. It has been shown only on the simulated clock.

**How it shows.** One node's PUTs hang above some size. If its WAL's objects are above that, it is sealed after 6 s. If only its runs are, its WAL fills, and its streams take no appends until its path is mended.

**The cause.** A heartbeat reports the store's silence and the WAL's lag. Probes are empty, and a full WAL has no batch under way, so both are zero.

**Why it is not fixed.** The stuck checkpoint could count as the WAL's lag. But an observer tests large uploads only while several WALs lag. If the limit is the store's, an only writer would be sealed, and so would each successor.
Their WALs would add up until no node could hold them, and reads would stop too. So an observer must first upload an object of a run's size, and the heartbeat must say which size fails. That needs a new field.

**The test** is `a_writer_whose_checkpoints_alone_cannot_be_uploaded_is_replaced`, which is expected to fail.
