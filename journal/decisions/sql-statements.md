# One message for each write to PostgreSQL

**Status:** in use.

A node can be paused at any byte, and nobody else may have to wait for it.

**Autocommit is not enough.** A statement with bound parameters is five protocol messages. The server
takes its locks at `Execute` and commits at `Sync`, so a node paused between the two holds its epoch's
row, and perhaps the log's, until it wakes. It could not even be sealed. With commits sent that way,
the test that freezes a node in a commit fails.

So a write is one simple query, which calls one function with its arguments as literals. The server
starts when it has the whole message, and answers with a few bytes that never fill a socket. The price
is hexadecimal: twice the bytes. Reads lock nobody out, so they keep bound parameters and binary results.

**Three connections,** one call at a time on each: heartbeats and catching up; durable writes; large
reads and snapshots. A call takes its connection and puts it back only on success, so dropping a call
closes the socket, and a black hole costs one timeout. [Failovers](database-failover.md) have a page of their own.

Measured on loopback with PostgreSQL 15 and 1,000 epochs, in the test profile on a busy machine:

| Call | Round trip |
|---|---|
| Catching up, nothing new | 0.12 ms |
| A heartbeat of 250 bytes | 0.17 ms |
| A commit that adds 12 tables, four writers at once | 1.1 ms |
| 12 manifests, 120 of 120,000 rows | 0.6 ms |
| A survey | 1.5 ms |
| The whole ledger, 120,000 rows | 200 ms |

A node paused in the middle of a large read still holds a snapshot, which keeps vacuum from
removing newer garbage until that connection ends.
