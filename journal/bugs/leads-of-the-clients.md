# Two leads that are no bugs

The review of `72a49042` saw both. Each was repeated on a real node, of 0.2.0 and of today.

**A read from a webhook's `acked_offset` gets 410 after a trim.** The answer is true: records were dropped before the receiver read them, and `Freshet-First-Offset` says where to go on.
To move the cursor past a trim would hide that loss. Nor would it spare a receiver the case, since a trim can come between a wake and its read. The manual now has the step.

**Given an export's folder, DuckDB counts deletions as rows:** 7 for 6 records and one deletion. It also takes its columns from `_deletions/`, and so shows only `stream` and `id`.
DuckDB does not skip names that begin with an underscore. The manual's query, with `*.parquet`, gives 6.
Only another place or ending for those files would help. But the manual's query of 0.2.0 would then miss every later deletion in silence, and keep erased records in its results.
