# A feed took an undone deletion for a rollback

**How it showed.** A TypeScript or Python feed, or a group's worker, gave a stream's deletion, into which its last records had been joined. The deletion was undone, and the feed's response broke.
Its repeat had those records, and the feed failed with `rolled_back`. The undo's author had foreseen it. Both new tests showed it, with a real undeletion.

**The cause.** [Bug 279](bug-279-feed-after-an-undone-deletion.md)'s rule was that a deleted ID never lives again. So a repeat that outgrew a deletion cost one inspection, and a living ID proved a rollback. The undo ended that rule.

**The fix.** The rule is now that a deleted ID lives again only after an undeletion, and a feed tells of each one. If the ID lives, the client looks ahead, in a second feed without records from the same position.
It fails only if that feed catches up with the stream alive and no undeletion of it. One look serves all the undeletions that it passes, so an undo of many streams costs one.
A worker's round of retries is exempt. It reads the streams as they are now, and tells of no undeletion.

| Option | Why not |
|---|---|
| An inspection gives the time of the last undeletion | It needs a new field between nodes. And a feed without records has no time to compare it with, so an undeletion from before the snapshot would hide a rollback. |
| Go on, and fail if the undeletion does not come | Positions would have to be held back meanwhile, or a restart would pass the dropped records. |
| Drop the check, since positions name their history | [They do not always](../../docs/protocol.md#when-a-cluster-is-put-back). |

**The others.** The Rust client and `freshet feed` drop no repeats, and judge no rollback. An export goes only by timestamps, which an undeletion keeps.

**The test** is "a repeat that outgrows a deletion which has been undone is no rollback", in both clients. The three tests of real rollbacks are unchanged.

**Replaced** by the fix of [bug 630](bug-630-false-rollback-after-an-undo.md), which has removed the look-ahead and its tests.
