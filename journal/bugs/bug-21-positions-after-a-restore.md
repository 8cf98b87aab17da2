# Bug 21: a restored cluster accepted a later position of the original

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** A follower resumed on a restored cluster, and was told that it was up to date. It kept records that were gone, and never
learnt of a stream that was back.

**The cause.** A position was signed with the hash seed, which a restore keeps.

**The fix.** It is signed with the cluster's life too, which a restore or a copy changes, and a rebuild keeps. A group's records are still signed
with the seed alone, since they are restored together with the streams that they describe.

**Its cost.** Positions from before the backup are refused too, though they would be true. A cluster of an earlier release has no life until it is
restored, so its clients' positions stay valid through the upgrade.

**The test** is `a_restored_cluster_refuses_the_originals_positions_and_keeps_its_groups`.

**Attempts to break it.** The code was read for a way to learn the life, and none was found. After an upgrade from the last release, a position
that it had given out still worked.
