# Bug 625: an old node went on relaying after an upgrade was finalised

**Found by** the review of `d26fb34c`. A node of 0.3.0 was cut from the database, and so did not hold up `finalise-upgrade`. What was deleted through it was not kept.

**The cause.** The relay decided what was kept, and owners took calls over a link of any version that they could speak.

**The fix.** The owner decides, under [the rule](../decisions/what-is-kept.md). It also takes no call over a link that is older than the cluster's version, and ends that link. So a finalised cluster can count on every relay to follow the new release's rules.

**The cost.** The clients of such a node get 503 until they go to another.

**The test** is `after_an_upgrade_from_the_last_release_its_kept_streams_return_and_its_nodes_change_nothing`, with a real node of 0.4.0, and `a_deletion_is_kept_whatever_its_relay_has_added`.
