# Bug 672: a tenant at its limit could create and delete nothing

**Found by:** the review of `d26fb34c`.

**How it showed.** With a limit of 20 operations a second and 200 workers, every create got 503, and was billed.

**Cause.** A request waited for the limit and paid. It was then refused for having waited 8 s, and its retry joined the end of the same line.

**Fix.** No change is refused for its age. [The owner judges](../decisions/late-changes.md), and that page has the cost.

**Test:** `only_overtaken_changes_are_refused_after_a_long_backlog`, which has another wait of 12 s.
