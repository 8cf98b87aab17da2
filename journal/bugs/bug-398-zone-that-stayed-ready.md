# Bug 398: a zone that was cut off stayed ready, and its readers' streams expired

**How it showed.** Found by an independent test of the core. Two nodes of six lost the others, the database and the store. They stayed ready, and their tails stayed open and silent, so tailed streams expired with their records.
A node that had lost only one owner was sealed, rejoined, and was then ready and silent for good too.

**The cause.** A node took itself for isolated only if it reached no peer at all, or knew that it was sealed. Nodes that are cut off together reach each other and never hear of their seals, and a node that has rejoined is live.

**The fix** adds two cases, for a node that serves no shard of its own. It is isolated if the database is silent and half of the nodes are unreachable. And it is if it cannot reach an owner, and the heartbeats blame it for that.
One unreachable owner during an outage of the database is not enough: that owner may have failed, and every standby would then turn away the healthy streams too.

**The tests** are in `crates/node/tests/cluster/partitions.rs`. Those of the two cases fail without the fix. The finder's script finds no harm, for a zone and for a link.

**The cost.** A standby that is blamed for one broken link serves no stream until the link is mended.

**A majority that is cut off** stayed ready too. So a third case was added: a node is isolated if it reaches neither the database, nor the store, nor some owner, however many peers it still has.
Its test fails without that. A majority that still reaches the store learns of its seals there, and its test passed as it was.

**A later independent check.** Two standbys of five nodes, cut off together, failed readiness within 8 s and came back. An outage of the database, alone or with a paused owner, made no other node unready.

**A later independent check.** With a zone, its peer links or one link cut, the node was never ready, its tails ended within 4 s, and nothing was late or expired.
