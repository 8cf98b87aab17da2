# Bug 324: an export lacked a fork's inherited records

**Found by** the review of `72a49042`.

**How it showed.** Once a source was deleted, no export had what its fork still read. The manual's query also failed until something had been deleted.

**Cause.** The export relied on the source's rows, and `_deletions/` was empty.

**Fix.** A fork's inherited records are exported under its own name and ID, so no row needs to name a source. Writing them only when the source is deleted would miss a source that is trimmed or outside the prefix, and would break the order of rows.
The first export writes a file of deletions even if it has none.

**Cost.** Inherited records are in an export once for each fork. A stream whose change begins beyond its exported records is looked up, in batches. Forks that 0.2.0 has exported get their inherited records only in a new place.

**Test.** `an_export_has_all_that_a_fork_reads_though_its_source_is_deleted`, which fails without the fix. The script that found the bug shows no harm.

**An independent trial** of the first fix. Random forks, trims and deletions, with killed exports, lost and doubled no row. A folder that 0.2.0 began still lacks some inherited records, as the changelog says.
