# A purge that was ordered twice ended later undos

**How it showed.** An independent check froze the first node of `--admin` during `freshet cluster purge`. The command went on to the next node, and succeeded. Streams were then deleted, and the frozen node woke.
In three runs, 4, 31 and 6 of 60 could not be brought back. Without the pause, all could. No live record was lost.

**The cause.** The command line sent the order as one whose late copy is harmless. That was true until [the undo](../decisions/undo.md), which a purge ends for every stream that was deleted before it.

**The fix.** The command first finds a node that answers. It sends the order there, and to no other node once an answer is lost, as for every order that a later one may reverse. It then exits with 7.
The two other orders that may be repeated are `resume`, which names one node epoch, and `retry`, which destroys nothing.

**The test** is `an_order_that_succeeds_leaves_no_copy_with_a_frozen_node`, which now has the purge among its orders.

## The real cause

**That was not what those runs had shown.** At `60f29fdb` the same script still lost 54 of 180 kept streams, and 60 when the frozen node was one that the command never asked. The checker had read the cause from the code, and had not left it out to see.

A node that rejoins after a seal orders a purge by itself if one is running or has passed meanwhile, in case its late uploads hold purged records. That purge releases every kept stream.
With a node frozen through a purge, 60 streams were deleted 15 s after the purge had completed. All were released once the node woke, and its log said `requesting another`. Without the purge, all 60 stayed.

**The second fix.** Only before version 3 can [an upload land so late](bug-314-late-upload-outlives-a-purge.md), and nothing is kept in those versions. So a node that has been live in version 3 orders no purge.
One that was away through both the finalising and a purge still does, since its upload may have no condition.

**Its test** is `a_node_that_comes_back_after_a_purge_ends_the_undo_of_no_later_deletion`. The older test, which forces such an upload, now runs in version 2.

The repeat of a missed purge has since [been deleted](../decisions/running-beside-0-4-0.md), with the test of version 2.
