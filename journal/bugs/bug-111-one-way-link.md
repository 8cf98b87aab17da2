# Bug 111: a link that worked only from owner to relay was kept

**How it showed.** Found by a trial, in an attempt to break the fix of [bug 63](bug-63-silent-link.md). A proxy stopped passing a relay's bytes on its open
connections, while one tail went on getting pushes. A new tail through that relay got its records 32 s late, and three appends failed after 9.5 s each.
Nothing was lost or repeated.

**The cause.** A relay took any byte for a sign that its link works, since a pong can wait behind other messages for long. Only the owner's idle timeout ended the link.

**The fix.** The owner knows what the relay cannot: whether anything arrives. If its packets have had no reaction for 400 ms while it is reading, it
[says so](../../crates/peer/src/silence.rs) in each packet. The relay counts such packets as silence, and the rest is as for any silent link: tails move, and after 3 s
the link is closed unless the owner is busy. Only a failed probe accuses a node, as before. A relay whose pong is overdue sends no more pings, so it now sends a
keep-alive in each tick while the owner is sending.

A time limit on the pong would have been simpler, but would close links that are only slow, as in [bug 28](bug-28-full-links.md).

**Its cost.** The peer protocol has a new version. An owner reads the clock for each read and each packet. Appends on such a link still wait for about 4 s, and for
up to two of the pauses between pushes more. An owner whose send buffer is full does not read, and so reports nothing until it has room again.

**The test** is `a_link_that_carries_only_the_owners_pushes_is_given_up_like_a_silent_one` in `crates/node/tests/cluster/links.rs`, which fails without the fix.
The two after it check that a slow link lasts, whether its pings or its pongs are held up. Without keep-alives, the tail in the last one left its link.
In the original scenario on real processes, the new tail's records came after at most 1.3 s, and no node was sealed. One append, which had no producer, failed after 3.9 s,
as one does after 3.3 s when the link is silent both ways.

**Attempts to break it.** In a trial's run of the original scenario, a new tail waited at most 1.3 s. Under one-way stalls, a reset and pauses, 2,267 appends
reached their tails in order within 0.95 s. Then the trial found the regression below.

## A short pause of a relay closes a slow link: fixed

Found by a trial. A relay was stopped for 0.9 s while the owner pushed 4 MB to its tails, over a link of 1 MB/s. It then replaced the link, and 1 to 3 plain appends
failed after 3 to 4 s in each of three runs. Nothing was lost, and the tails got every byte. Before this fix none failed, though they waited for up to 10 s.

The packets that were written during the pause report silence, and take over 3 s to arrive. The relay counts them as silence, although it is heard again by then.

Now a report says how long the silence has lasted, and the relay counts no more than that while bytes arrive. So a link is closed only once its owner has itself
waited for 3 s. Calls are still held, and tails moved, until the old reports have passed. `a_slow_link_lasts_although_the_owner_briefly_heard_nothing` failed before.

In two runs of the trial's scenario on a busy machine, no append failed after 3 to 4 s any more. They wait behind the pushes for up to 10 s, as before this bug's fix, and one in each
run failed at about its deadline.

**Attempts to break the latest fix.** With short pauses of a relay on a link of 1 MB/s, a trial's two runs kept their link and no append failed, where `d01da9af` failed three. Appends still wait for up to 10 s behind the pushes, and in a third run one failed after 8.8 s.
