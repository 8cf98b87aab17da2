# Bug 731: an export never told of the erasure of a stream with only metadata

**Found by** the review of `d26fb34c`, as a lead.

**How it showed.** The metadata stayed in `_meta/`, and `_deletions/` had no row by which to leave it out.

**Cause.** Only exported records made a stream known to the state.

**Fix.** Exported metadata does too.

**Cost.** A row of state for each such stream. Metadata that an earlier release has exported counts only once it changes.

**Test.** `the_erasure_of_a_stream_that_has_only_metadata_is_exported`.
