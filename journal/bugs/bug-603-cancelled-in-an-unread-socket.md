# Bug 603: a cancelled first append destroyed a later stream's records

**Found by:** the review of `d26fb34c`.

**How it showed.** A backlog left a socket unread, and so its resets unseen. Producers' first appends, which trimmed, ran on the streams that had replaced theirs.

**Cause.** A producer's counter was taken for a guard, though any new stream accepts counter 0.

**Fix.** No op is exempt unless it names its stream. [The owner judges](../decisions/late-changes.md), and that page has the cost.

**Test:** `only_overtaken_changes_are_refused_from_an_unread_socket`.
