# Bug 692: a nearer standby of the database won every race

**Found by** the review of `d26fb34c`. One name had the addresses of the primary and of a standby, and the primary's handshake took 350 ms. A node that reconnected never reached the primary again.

**The cause.** `PostgresConnection::open` races whole handshakes 250 ms apart, and a standby's counted as a success.

**The fix.** If a name has several addresses, a handshake succeeds only once the server has said that it takes writes. The server is asked, since a pooler may repeat an earlier server's `in_hot_standby`.

**The cost** is one round trip for each new connection to such a name.

**What is left.** A former primary that still takes writes, and cannot commit them, wins such a race too. A test of a commit would keep heartbeats from a true primary whose standby is down.

**The test** is `a_nearer_standby_of_the_same_name_keeps_no_node_from_the_primary`, on two real servers. It fails without the fix.
