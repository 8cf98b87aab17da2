# Bug 110: `/owner` named the old owner after a move had returned

**How it showed.** Found by a trial: once in 12 moves, the target's `GET /owner` did not name it yet. Asking every node showed it within four moves.

**The cause.** The route answered from the node's own map, which an idle node refreshes only a few times a second.

**The fix.** The route first reads the command log. If the database has not answered within a second, it answers from the map that it has, so it
still works in an outage. `POST /pin` and `POST /unpin` answer once the node's map has the command, so the command line never takes an older state for the result.

**The test** is `once_a_move_has_returned_every_node_names_the_new_owner`, which failed without the fix.

**Its cost.** These routes wait for one query of the database. `GET /cluster` still shows the node's own map, with its `position`.

**Attempts to break it.** After each of a trial's 44 moves under load, all three nodes named the new owner. With the database frozen, `/owner` answered
in about a second.
