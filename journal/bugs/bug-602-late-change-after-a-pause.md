# Bug 602: after a pause, abandoned changes reached later streams

**Found by:** the review of `d26fb34c`.

**How it showed.** A node was paused for 3 s. Clients hung up on it, and replaced their streams through another node. An append that trims then turned the acknowledged `[1,2,3]` into `["old"]`.

**Cause.** After a pause of under 8 s, only creates and deletions were refused, and a pause of under 1.8 s was not seen at all. The door also submitted a request before it dropped its closed connection.

**Fix.** The door dates what it finds after a gap in its own looks, and drops it if its connection has closed. [The owner judges](../decisions/late-changes.md), and that page has the cost.

**Test:** `only_overtaken_changes_are_refused_after_a_short_pause` and `after_a_pause_a_request_is_dated_before_it_or_dropped_if_its_client_has_hung_up`.
