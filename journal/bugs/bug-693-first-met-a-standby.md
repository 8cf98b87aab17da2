# Bug 693: a node that first met a read-only server never started

**Found by** the review of `d26fb34c`. The database's name led to a standby for a node's first 3 s. The node neither started nor exited.

**The cause.** `identity` learnt from a statement that succeeded that the server was read-only. A connection is kept after a success, so the name was never looked up again.

**The fix.** The statement itself fails, as all later ones do on a standby. That closes the connection and starts the search of the other hosts, so the separate call for that search is gone.

**The test** is `a_node_that_first_meets_a_standby_reaches_the_primary_once_the_name_leads_there`, on two real servers. It fails without the fix.
