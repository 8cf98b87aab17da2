# Bug 680: a small create that took 10 s to send always got 503

**Found by:** the review of `d26fb34c`.

**How it showed.** A `PUT` of 2 kB over a slow link was refused by an idle node.

**Cause.** Its age counted from its head, and a create of over 8 s was refused.

**Fix.** No change is refused for its age. [The owner judges](../decisions/late-changes.md), and that page has the cost.

**Test:** `a_slow_upload_is_not_refused_for_its_age_or_for_a_deletion_just_before_it`.
