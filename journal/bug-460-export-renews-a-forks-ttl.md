# Bug 460: an export renews a fork's TTL

**Found by** an independent test of the connectors.

**How it shows.** An export delays a fork's expiry once. Whole exports to new places, more often than the TTL, keep the fork and its source's records for good.

**Cause.** Since [bug 324's fix](bug-324-export-lacked-inherited-records.md), an export reads what a fork has inherited, and every read is a use.

**It is open.** A fix needs a read that is no use, in the batch call and between peers, and neither has one. To leave those records out would bring bug 324 back, and an export that lacks records is worse than a late expiry.

**Test.** `a_fork_expires_though_it_is_exported_again_and_again` is expected to fail.
