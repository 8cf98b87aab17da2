# Bug 67: a cut-off node blamed overload, and `--peer-ca` was read only once

Found in the review of `070fa5e` that listed bugs 1 to 78.

## A cut-off node answered 429

**How it showed.** Calls that a relay had deferred for an overloaded owner got 429 when the relay was cut off. That tells a client to wait and come back.

**The cause.** An isolated node gives up on all of its calls at once, and gave each deferred one the reason for its deferral.

**The fix.** They get 503, like the node's other calls, so their clients go elsewhere. It costs nothing.

**The test** is `a_cut_off_node_does_not_blame_overload_for_the_calls_that_it_had_deferred` in `crates/node/tests/cluster/links.rs`.

**Attempts to break it.** The test fails without the fix. By reading, a call that runs out of time before its node knows that it is cut off still gets 429.

## A new authority split the cluster

**How it showed.** A node read its certificate again when that changed, but not `--peer-ca`. So once the authority was replaced, running nodes refused all new connections to their peers.

**The fix.** The file is watched like the others, and each new connection uses what it held last. That costs one more thread, which reads the file once a second.

**The test** is `running_nodes_reach_a_new_one_after_their_authority_has_been_replaced` in `testing/e2e/tests/security/cluster.rs`.

**Attempts to break it.** On real processes, a running node's `--peer-ca` was emptied, cut in half and removed. Each time it warned, kept its authority, and reached a node that joined then. With
a second authority added, it reached a node that had only a certificate of that.
