# Bugs 185 and 186: a restored subscription acted as the original

**How it showed.** A tester restored a cluster beside its original, and it sent 467 acknowledged records to the original's webhook again, with the
original's `callback_url` (185). The tests showed that an adopted copy sent wakes too. And a subscription that `restore --prefix` had brought back
was `active`, took its `PUT`, and never woke (186).

**The cause.** A state did not say where it had been written. So a copy's coordinator took it over as after a failover, and in the same cluster
every node left it to the dispatcher that it named, which had ended at the deletion.

**The fix.** A state records its home: a fingerprint of the cluster's life, and its stream's ID. Anywhere else it is paused. A repeated `PUT` gives it
that home, a dispatcher, that request's URL and a new incarnation, and moves its cursors back before all records
that are younger than the state, since a backup may have a later moment of the state than of a stream.
A state of an older release is judged by the signature of its feed position.

**The tests** are in `crates/node/tests/cluster/subscriptions.rs`. Those of a restored cluster, an adopted copy, a prefix and a cursor fail without
the fix. `a_rebuild_pauses_no_subscription` guards against too much.

**The cost.** After a real disaster, or a move to another bucket, somebody must repeat the `PUT`s.

**What it leaves.** In a backup from an older release, a subscription without a pattern is not seen to be restored, and nor is any that is
restored by prefix into its own cluster.
Those states hold nothing to tell them by. `a_restored_cluster_sends_no_wake_for_an_older_releases_subscription_without_a_pattern` is expected to fail.

**Attempts to break it.** A tester took five kinds of subscription through upgrades, failovers, rebuilds, restores and adoptions. None skipped a record or was paused wrongly.
The tester showed what is left on real processes, and saw a way to fix it that has not been tried: a cluster of `070fa5e` has no life, so a state without a home in a cluster that has one was probably restored.
