# The bucket's identity

**The problem.** Kill a node, and restart it with a typo in the prefix of `--store`. The empty prefix had
no marks to contradict the database, so the node joined, read an empty log, and committed that as the dead
node's last word. With the typo corrected, acknowledged records were gone and `freshet verify` passed.

## Which is written first

Nothing commits in both the database and the bucket, and a first start can crash between the two.

| Order | What goes wrong |
|---|---|
| The database, then the bucket, which may be stamped while the command log is empty | Two first nodes with different stores both see an empty log, and both stamp theirs. It takes a second ID and a second compare-and-swap in the database to choose one. |
| The bucket, with one fixed key whose ID the database adopts | A new, empty database adopts a bucket that is in use. |
| **The bucket, with the ID in the key; then the database; then a claim** | Chosen. A crash after the first step leaves one empty object. |

The first two were ruled out on paper, and not built. In the third, `identity/{cluster}` is written only
for an ID that no database knows yet, so no later mistake can put it into a second bucket, and no rule
depends on what the log holds. It is empty, so it cannot be torn or read wrongly. The claim only settles a
race between two new databases. The one that loses has an identity and no bucket, and must be emptied.

## Under a running node

No request to a store says which bucket answered it, so the check is a GET of its own. After a recovery's
fences it would add a round trip to every failover. It runs beside the reads of the log instead, again
beside the fences and the checkpoint, and once more afterwards if either took over half a second: the
likely way to get another bucket is an outage, from which the store comes back empty. A log that turns out
empty is always checked again, at the price of that round trip. Checkpoints are checked like recoveries. A compaction or a sweep has nobody waiting, and is checked after its work.

Appends cannot wait for a GET. A node that is writing its log checks once a second, which at list prices
is $1 a month. What is acknowledged in that second is in the wrong bucket.

## What is left

An old copy of the bucket passes the check. A recovery there notices a log that ends before its writer's last
heartbeat, but nothing keeps the node from joining. An object that each epoch writes when it joins would catch
only copies older than the last restart, and a missing run cannot be told from a lost one, which must not keep
a cluster from starting. Heartbeats could state each node's latest mark, for a starting node to demand. That is
not built. Nor does the simulation swap buckets: `crates/node/tests/cluster/pairing.rs` does.

## What it turned up

The extra requests sent the simulation's seeds other ways, and two of the 400 in
`a_tail_does_not_wait_for_the_large_reads_on_its_link` then failed with "could not be read back". The
trace showed reads that took seconds each on a slow link, queued past their deadline. Only a tail's
chunks were sized to the link. Now every read's are, at 0.4 s of it.
