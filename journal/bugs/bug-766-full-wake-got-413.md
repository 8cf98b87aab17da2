# Bug 766: a full wake could not be acknowledged

**Found by** a tester of subscriptions.

**How it showed.** A worker acknowledged 256 streams with long names in one callback. It got 413, and the same wake, for ever.

**Cause.** The limit of 256 KiB allowed for neither JSON's escapes nor the wake's own fields, which a worker may send back.

**Fix.** A report may have 3 MiB. The build checks that against the most links and the longest names, and the manual states it.

**Cost.** A report of over 256 KiB reserves twice its size from the pool for responses.

**Test.** `a_full_wake_with_the_longest_names_is_acknowledged_in_one_request`.
