# Bug 700: abandoned changes crossed a stalled link into later streams

**Found by:** a tester of the core.

**How it showed.** A link to an owner stalled for 2 s. Clients gave up on their changes, and replaced their streams at the owner. All 30 changes then took effect, and the deletions and trims destroyed acknowledged records.

**Cause.** A change was tied or refused before its submission. Its waits in the relay and on the link came after that.

**Fix.** [The owner judges](../decisions/late-changes.md), at the moment of its decision, and that page has the cost.

**Test:** `only_overtaken_changes_are_refused_from_a_stalled_link`.
