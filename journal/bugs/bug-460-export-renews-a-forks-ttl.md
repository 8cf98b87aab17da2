# Bug 460: an export renews a fork's TTL

**Found by** an independent test of the connectors.

**How it shows.** An export delays a fork's expiry once. Whole exports to new places, more often than the TTL, keep the fork and its source's records for good.

**Cause.** Since [bug 324's fix](bug-324-export-lacked-inherited-records.md), an export reads what a fork has inherited, and every read is a use.

**Fix.** The export reads from `Start::PeekAt`, which an owner does not count as a use. That is a new variant in the binary batch call and between peers. A relay makes it a plain read until the cluster has version 2,
and the export does so if a node of 0.2.0 rejects it.

**Test.** `a_fork_expires_though_it_is_exported_again_and_again` was expected to fail.
