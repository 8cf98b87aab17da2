# Limits of expiry, snapshots and connections that stay

**Status:** in use. The review of `d26fb34c` called these limits choices. Three remedies were built as switches and run against the tests of TTLs, clocks and restores. None was kept.

## Built, and taken out

| The limit | The remedy | Result |
|---|---|---|
| A node that joins as the database fails, and is cut from every peer, loses its clients' streams to their TTLs. | Owners end no TTL in the first five minutes of the database's silence. | Three tests failed, such as `a_replayed_streams_ttl_ends_while_the_database_is_down_though_its_owner_has_a_peer`. It is [bug 368](../bugs/bug-368-ttl-waits-for-the-database.md) again. |
| A firewall that refuses connections makes a cut-off node look dead. | Every node that has not drained is awaited for five minutes. | 20 tests failed, among them both models of expiry. Each crash puts off every TTL by five minutes and a grace. |
| Three clocks that jump alike across a reboot end a bucket's retentions early. | A bucket's stop ages nothing, like a directory's. | Nine tests failed. Records outlast their retention by each stop on new machines, with no clock wrong. Four restores also judged TTLs differently, which was not traced. |

In each row the owner sees the same in the usual case and in the rare one: no such node, a dead process, a long stop. So only waiting in both is never early, and that breaks the promise of when a TTL or a retention ends.
Where keeping is possible, it is [now done for fixed expiries](../bugs/bug-722-wrong-boot-expired-streams-for-good.md) in a bucket too. Keeping the streams whose TTLs end in the first two rows would make those undoable, and was not built.

## Looked at, and left

| The limit | Finding |
|---|---|
| A use counts only once it reaches a node's thread, and an evicted request renews nothing. | By reading only. A wait of 1.75 s is an outage, and a cluster judges TTLs 2.5 s in the past. A lone node has no such margin, so a request that comes in a TTL's last moments can be too late, as after any latency. |
| A snapshot of a cluster that has never run takes the other history's positions. | `a_snapshot_of_a_cluster_that_has_never_run_refuses_what_its_first_node_gave_out` passes in 40 of 40 runs with no `Branch`. Why was not traced, so the manual still lists the case. |
| Offsets and positions are accepted once the lists of salts and histories have forgotten them. | Refusing what is forgotten would refuse the good offsets of slow readers in every cluster. |
| A client that half-closes gets no answer. | Its FIN is that of a client which has given up, whose change must be dropped. |
| A pipelining client with `Expect` can lose responses to a reset. | With a body of 200 KB behind a slow request, a port in memory took every byte. By reading, it takes more than the 256 KiB or the second for which a connection lingers. |
| An unused name can get `deleted_since`. | [No bounded memory of deletions](../bugs/bug-290-late-first-record.md#refusals-of-other-names) answers exactly. Nothing is done, and the refusal says so. |
| A provider whose clock is ahead gives tokens that escape a revocation. | Such a token has the bytes of one that is issued later. `suspend` stops both. |
