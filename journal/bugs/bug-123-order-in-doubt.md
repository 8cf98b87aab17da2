# Bug 123: an order that the database had not answered was reported as not given

**How it showed.** Found by reading the fix of [bug 77](bug-77-late-settings.md). A node's proposal reached the database, and the answer did not come back. `freshet cluster accept-loss`, `weigh`,
`move` and `unpin` then exited with 6, "try again", or went on to the next node. But the proposal could be appended, even after a later order.

**The cause.** The admin port answered 503 both when it had done nothing and when a proposal had timed out.

**The fix.** The second is 504. The command already takes that for a lost answer: it exits with 7, and gives such an order to no other node.

**The test** is `an_order_that_the_database_did_not_answer_is_in_doubt`, which fails without the fix.

**The cost.** While the first node in `--admin` is cut from the database, orders fail with 7, where the next node used to take them. The node does not tell a refused connection from a lost answer.

**Attempts to break it.** With PostgreSQL frozen, a trial's `weigh`, `drain`, `move`, `unpin` and `accept-loss` exited with 7, and the weight was indeed set later.
