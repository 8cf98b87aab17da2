# Bug 111: a link that worked only from owner to relay was kept

**How it showed.** Found by a tester, in an attempt to break the fix of [bug 63](bug-63-silent-link.md). A proxy stopped passing a relay's bytes on its open
connections, while one tail went on getting pushes. A new tail through that relay got its records 32 s late, and three appends failed after 9.5 s each.
Nothing was lost or repeated.

**The cause.** A relay took any byte for a sign that its link works, since a pong can wait behind other messages for long. Only the owner's idle timeout ended the link.

**The fix.** The owner knows what the relay cannot: whether anything arrives. If its packets have had no reaction for 400 ms while it is reading, it
[says so](../crates/node/src/peer/silence.rs) in each packet. The relay counts such packets as silence, and the rest is as for any silent link: tails move, and after 3 s
the link is closed unless the owner is busy. Only a failed probe accuses a node, as before. A relay whose pong is overdue sends no more pings, so it now sends a
keep-alive in each tick while the owner is sending.

A time limit on the pong would have been simpler, but would close links that are only slow, as in [bug 28](bug-28-full-links.md).

**Its cost.** The peer protocol has a new version. An owner reads the clock for each read and each packet. Appends on such a link still wait for about 4 s, and for
up to two of the pauses between pushes more. An owner whose send buffer is full does not read, and so reports nothing until it has room again.

**The test** is `a_link_that_carries_only_the_owners_pushes_is_given_up_like_a_silent_one` in `crates/node/tests/cluster/links.rs`, which fails without the fix.
The two after it check that a slow link lasts, whether its pings or its pongs are held up. Without keep-alives, the tail in the last one left its link.
In the original scenario on real processes, the new tail's records came after at most 1.3 s, and no node was sealed. One append, which had no producer, failed after 3.9 s,
as one does after 3.3 s when the link is silent both ways.

Nobody else has attacked this fix yet.
