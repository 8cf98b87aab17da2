# Bug 695: an upgrade beside an open transaction made heartbeats scan their table

**Found by** the review of `d26fb34c`, in a rolling upgrade from 0.3.0. That upgrade no longer rolls, but the first node that opens a database of 0.3.0 still changes the heartbeats' key.

**The cause.** An index that is built over rows which were updated in place is withheld from the planner until every older writing transaction of the server has ended. The old key went in the same statement.

**The fix.** The migration first rewrites the table with `CLUSTER`, under the same lock. No row is then part of such a chain. `TRUNCATE` would do that too, but an older snapshot would find no heartbeats, and a recovery needs them.

**The test** is `the_heartbeats_new_key_is_used_at_once_though_an_older_transaction_is_open`. Without the fix the plan has no index. It replaces the review's script, which needs nodes of 0.3.0 beside newer ones.
