# Bug 629: a feed hid a deletion for ever

**Found by** the review of `d26fb34c`.

**How it showed.** A was deleted, and B took its name. While the feed was away, B was deleted, and A was brought back and deleted again. The consumer kept B.

**Cause.** The cluster joined all that into a deletion of A, which the filter took for a repeat of A's first.

**Fix.** A deletion has its time, `deleted_ms`. See [the decision](../decisions/lives-of-a-stream.md).

**Cost.** A field in a deletion's line, from the cluster's version 4 on. A stream that lingers for its forks is given as deleted once more when it goes.

**Test.** "a later life's deletion is no repeat of an earlier one's" in `testing/clients/shared/repeats.json`, and `testing/clients/lives.test.js`.
