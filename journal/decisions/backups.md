# Backups

**Status:** in use.

## The problem

Nothing could undo a deletion, or outlive the bucket. A copy by `aws s3 sync` is not consistent: the cluster deletes WAL slots within
seconds and young runs within minutes, so the copy lacks objects that its markers need. The [restore drill](../../docs/recovering.md#a-restore-drill)
gets round that by holding production's commits, and a failover waits meanwhile.

## Options

Only the last was built. The others were set aside for what they would cost production.

| Option | Why not |
|---|---|
| Pin a snapshot, so that garbage collection spares it, as RocksDB's checkpoints do | A killed backup leaves a pin, and the bucket grows until somebody notices. A pin that expires rests on a clock. The backup needs to write to production. |
| Nodes write each object to a second bucket | Twice the PUTs, the WAL's included, and the backup's outage becomes production's. A mistaken deletion is copied too. |
| The bucket's own versioning | [Unsafe for `log/` and `marks/`](../../docs/stores.md#versioning) on some stores, and it keeps every WAL slot. |
| **Only read, and begin a shard again if an object has gone (kept)** | Its streams' moments differ by seconds. |

## The design

A [root](rebuild.md) and a prefix of the WAL after it are a shard's whole state, so a backup is a rebuild that fences nothing.

- **A cut** lists where a node's WAL ends, *then* reads the roots, and writes the WAL between the two into the backup as a checkpoint. A
  marker precedes every deletion, so a missing slot is explained by a later marker or else is reported as damage. Markers show
  only committed checkpoints, so one that is installed before its commit makes no difference.
- **Objects keep their keys** and never change, so backups share them, and the list of backups is written last.
- **Rounds,** as in the pre-copy of a live migration, narrow the window between the first cut and the last.
- **A fork and its source** can be in different shards. A source holds its fork's reference for all of the fork's life, so a fork without
  one did not exist at the source's cut, and is left out. A reference without a fork is dropped by the new cluster, as after a crash.
- **A whole restore** copies the objects, writes one marker, and runs `freshet rebuild`. So the new cluster has its own claims and secret.
- **A restore by prefix** is a client. It needed one new operation, `Import`, which creates a stream whose first record has a given number.
  Splicing runs into a live shard would keep timestamps and producers, but would be a second way for a shard to change.

**One instant for all streams** would need every node to agree on a cut, which means a write to production, or else clocks. A backup
instead states its window.

## What went wrong

The first version of a backup entered the list, looked for a prune, and withdrew if one had begun. But that prune could have seen it,
kept it as the latest, and deleted all others, which left no backup at all. And a backup that was killed before it withdrew stayed in
the list without its objects. Now it announces itself under a key that a prune honours and a restore ignores, and enters the list last.

## Measured

`cargo test -p freshet-e2e --test faults -- --ignored --nocapture gigabyte`, once, in a development build on a machine that other
builds kept at twice its cores. Three nodes take 2,000-byte random records for 5,000 streams as fast as they can, and one is killed
as the second backup begins. Every record of the original and of both restores is compared.

| | Took | Window | Copied | Size of the backup |
|---|---|---|---|---|
| First backup, to a directory | 3.0 s | 2.0 s | 298 MiB, and the WALs | 418 MiB |
| Second backup, 11 s later | 5.6 s | 3.2 s | 812 MiB, and the WALs | 890 MiB |
| 500 deleted streams restored by prefix | 1.8 s | | | |
| A new cluster | 16 s | | 1.1 GiB | |

The second backup shared little with the first, since all of the data was seconds old and still being compacted. On a cluster at rest
a test holds it to no GET of any run or stream object. A backup of terabytes has not been run. Each one reads every directory block
of its own copy to find the stream objects, so its time grows with the number of streams, however little has changed.
