# Bug 102: nodes refused a rebuilt database

**How it showed.** Found by `freshet-lab chaos sql-lost`, whose nodes reach the database through a proxy and whose `rebuild` does not. Every node exited,
saying that the database looked like a copy. A pooler would do the same.

**Cause.** Since the fix of [bug 12](bug-12-copies-that-pass-for-the-original.md), `rebuild` and `restore` recorded their own address as the database's only one.

**Fix.** They record none, so the first node records its own.

**Test.** `a_lost_database_is_rebuilt_with_every_record`, unchanged, and `nodes_may_reach_a_rebuilt_database_at_another_address_than_the_rebuild_did`.

**Cost.** Until that node starts, a copy of the new database is not told from it by its address.

**Attempts to break it.** A trial rebuilt twice at the database's own address, on real processes. Each time, nodes behind a proxy started and served every record.
