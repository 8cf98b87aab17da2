# Copies of the database and of the bucket

**Status:** in use.

## The problem

The database and the bucket used to know each other by the cluster's ID. That refused a typo in `--store`, after which a node had
recovered an empty log and committed it. But a copy has the original's ID, and three ordinary mistakes each lost records:

- A restore drill on copies of both, with both flags right, relayed to the production nodes in its copied map. Deleting 100 streams
  at the drill deleted them in production.
- A drill that had run more than 1,024 commands was too far on for [fingerprints](restored-logs.md) to compare. Given production's
  bucket, it was accepted, and collected the runs of all 500 streams.
- A node joined with an old copy of the bucket, and compacted into it. Half of production's streams were damaged.

## The design

The database records the bucket's name, and the bucket holds a chain of claims, each for one incarnation of the database.
[The architecture](../../docs/architecture.md#copies) has the rules. A model of them, with one shard, one copy of each store, one restart and
one `adopt-copy`, had no violation in 575,000 states, and had one without any of 17 rules. It left out reads, torn copies, and stores that are
swapped or restored under running nodes. That model is not kept; the tests in `crates/node/tests/cluster/copies.rs` and the simulation are.

**The simpler idea that failed** in the model was a claim for each *join*, with no names and no incarnations. A current copy of the
database passes that, and takes the bucket from a running cluster. And a node with a stale bucket records a claim that the real bucket
lacks, after which no production node can start.

The chain replaced the empty object that had the cluster's ID in its key, the numbered objects that settled a race between two new
databases, the ID itself, and each node's memory of which incarnation it had checked. A first start is now just the first claim.
After a restart of the database, only nodes that meet it before it is claimed again list the marks; before, every node did.

**Fingerprints stay.** They compare a running node's memory with a database that was restored under it, at each catch-up and each write.
Claims do that only for what has been marked. To replace them, the database would have to refuse every call between its restart and the
next claim, and so each failover of PostgreSQL would wait for the store and a LIST. That was not built.

## What a bucket's name is

| Name | Why not |
|---|---|
| Endpoint, bucket and prefix | Nodes with a sidecar or a VPC endpoint each, as in the lab, would all have different ones. |
| Bucket and prefix | A replica at a second site usually keeps both, and is just the copy that one is pointed at by mistake. |
| Whatever a running node can see a new node's write in | It proves nothing when no node runs, and each new address would cost a wait. |
| **The endpoint too, unless it is AWS's or loopback; or `--store-name`** | |

Only the last was built. A directory beside a SQLite file is named from that file's folder, so the folder can be moved or copied
whole, while a database from one copy and a bucket from another are still refused. A SQLite file's incarnation includes its inode.

## What it costs

An append, nothing. An adoption, and so a failover, one GET after its mark, beside the loading of filters. Only the three oldest nodes
watch for claims, so an idle cluster of any size sends 3 GETs and 3 statements a second, where it sent the store nothing. With one
watcher, a copy could win whenever that node was paused.

## What the model did not show

- **A slow node can outbid its own database.** It reads the incarnation, the database restarts, a starting node makes the new claim,
  and the slow one then claims for the old incarnation. The starting node takes that for a rival, and exits. So a node asks the database
  again after it has read the chain: its claim's generation is then no later than any that the new incarnation can get.
- **A join or a sweep can meet a restored database that has no claim yet.** Its mark would be under the old claim, which is still the last.
  So both decide only on a ledger whose incarnation has the claim, and a join reads that ledger after it has joined.
- **Peers must agree on the claim while the database is down.** At first a node asked for the new one only when a handshake failed. An idle
  relay could then keep an old claim for days, and reach nobody in the next outage. Now every catch-up states the generation.
- **The cluster's ID had one more use.** Without it, a node whose database was emptied during the very first start joined the next
  cluster with its own seed for hashing names. Two of the simulation's regressions failed. A join now compares the seed.
- **A node that has lost the bucket finds objects missing.** In the simulation one woke from a pause, and told a client that its log was lost:
  the winner had swept it. A recovery or a read now looks for the next claim before it reports a loss.
- **Clients follow the map too.** The Rust client goes straight to a shard's owner, and in a copied map that is a production node.
  So `adopt-copy` seals every node in the copy.
- **A copy of a busy cluster is refused,** unless both halves are of one moment: a later bucket has marks that the database fails, and an
  earlier one lacks objects. The [drill](../../docs/recovering.md#a-restore-drill) holds production's commits for its last pass.

## How it was checked

Each of eleven rules was switched off in turn, and each time a test in `crates/node/tests/cluster` failed. Of 600 ordinary seeds, 98 failed
without the name and 12 without the handshake's comparison, but none without the marks' check or the look for the next claim: a rival
seldom wins there. A regression of 100 seeds with one node that is often paused fails 8 and 5 times.

The drill was run as written beside three nodes under `freshet-lab bench steady --state FILE --rate 1000 --streams 3000 --tailers 500
--workers 1 --duration 120s`, once. It deleted 100 of the load's streams. Production read back every record, and no append waited over 185 ms.

## A bucket that is swapped under a running node

No request to a store says which bucket answered it, so the check is a GET of the node's own claim. After a recovery's
fences it would add a round trip to every failover. It runs beside the reads of the log instead, again
beside the fences and the checkpoint, and once more afterwards if either took over half a second: the
likely way to get another bucket is an outage, from which the store comes back empty. A log that turns out
empty is always checked again, at the price of that round trip. Checkpoints are checked like recoveries. A compaction or a sweep has nobody waiting, and is checked after its work.

Appends cannot wait for a GET. A node that is writing its log checks once a second, which at list prices
is $1 a month. What is acknowledged in that second is in the wrong bucket. The simulation swaps no buckets:
`crates/node/tests/cluster/pairing.rs` does.

When these checks were added, they sent the simulation's seeds other ways, and two of the 400 in
`a_tail_does_not_wait_for_the_large_reads_on_its_link` then failed with "could not be read back". The
trace showed reads that took seconds each on a slow link, queued past their deadline. Only a tail's
chunks were sized to the link. Now every read's are, at 0.4 s of it.

## What is left

See [what cannot be told apart](../../docs/promises.md#copies). Claims are never deleted: there is one for each restart of the database, and
two for each rival that was outbid. If the database's last claim is lost or damaged, no node starts until it is restored.
