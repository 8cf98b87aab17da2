# Bug 77: a late `tenant resume` undid a suspension

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** The first node in `--admin` was frozen, so `tenant resume` went on to the second. The operator then suspended the subject.
The first node woke, found the old request in its socket, and resumed the subject again.

**The cause.** The command line took every admin call for idempotent. That makes a repeat harmless only until the next change.

**The fix.** The command reads the position of the settings' log, and the change is appended only at that position. Once the command has
succeeded the log has moved on, so no copy of the request can be stored. The position must come from the client: a node cannot know how long
a request has lain in its socket.

**Its cost.** One more request for each command, and so a second timeout if the first node is frozen. A request without a position is still
unconditional.

**The test** is `a_command_that_a_frozen_node_carries_out_late_undoes_no_later_one`.

**Attempts to break it.** The orders of `freshet cluster` had the same fault: a frozen node woke, and replaced a later weight with an earlier one.
Now `weigh`, `drain`, `move`, `unpin` and `accept-loss` go first to the node that has just shown the cluster, and to no other once an answer is lost. So an
order that succeeds leaves no copy behind, and one that may still be carried out exits with 7:
`an_order_that_succeeds_leaves_no_copy_with_a_frozen_node`.
