# Bugs 185 and 186: a restored subscription acted as the original

**How it showed.** A trial restored a cluster beside its original, and it sent 467 acknowledged records to the original's webhook again, with the
original's `callback_url` (185). The tests showed that an adopted copy sent wakes too. And a subscription that `restore --prefix` had brought back
was `active`, took its `PUT`, and never woke (186).

**The cause.** A state did not say where it had been written. So a copy's coordinator took it over as after a failover, and in the same cluster
every node left it to the dispatcher that it named, which had ended at the deletion.

**The fix.** A state records its home: a fingerprint of the cluster's life, and its stream's ID. Anywhere else it is paused. A repeated `PUT` gives it
that home, a dispatcher, that request's URL and a new incarnation, and moves its cursors back before all records
that are younger than the state, since a backup may have a later moment of the state than of a stream.

**The tests** are in `crates/node/tests/cluster/subscriptions.rs`. Those of a restored cluster, an adopted copy, a prefix and a cursor fail without
the fix. `a_rebuild_pauses_no_subscription` guards against too much.

**The cost.** After a real disaster, or a move to another bucket, somebody must repeat the `PUT`s.

**States of `070fa5e`** have no home. At first they were judged only by the signature of their feed position. That missed those without a pattern, and any that was restored by prefix into its own cluster.
A trial showed the first on real processes, and saw the fix: a cluster of that release has no life, and gets one only from a restore or an adoption of copies. So a state without a home is paused in a cluster that has one.
And `restore --prefix` now adds the header `freshet-restored` to each state that it writes, which pauses it too.

The tests are `a_restored_cluster_sends_no_wake_for_an_older_releases_subscription_without_a_pattern`, which was expected to fail, `an_older_releases_subscription_that_is_restored_by_prefix_waits_for_its_put`,
and against too much, `neither_a_rebuild_nor_an_adopted_database_pauses_an_older_releases_subscription`. The cost: if an unreleased build has created a cluster with a life, and states without a home, those are paused once.

**Attempts to break it.** Before that last fix, a trial took five kinds of subscription through upgrades, failovers, rebuilds, restores and adoptions. None skipped a record or was paused wrongly.
