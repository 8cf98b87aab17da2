# Telling a restored command log from the real one

**Status:** in use.

A database that goes back to a backup, and is then written to, soon has a log as long as ever. A node that
ran on through that holds a map of commands that were lost. If it applies the news to that map, adopts a
shard by it or saves it as a snapshot, a shard gets an owner whose manifests lack the last checkpoint, and
records' numbers are used twice. The [simulation](simulation.md) found the first and the last of these, each
in one seed of 100,000.

## What was tried

**A guard for each way in** (until `9c8cb1b`). They were added one by one, as the seeds showed the need:

- News was asked for a second time, with the four commands before it, which had to match the map.
- An adoption asked for those four too, since a log of just the same length brings no news.
- A snapshot named its last command, which the log had to have in that place.
- Whoever checked the marks also looked for nodes that were live in the map and sealed in the ledger.

No seed got past them, but commands repeat: a `Seal` or an `Assign` may well come again in the same place. A
test in which two logs differ in one command and then share twenty shows a node carrying on with the wrong one.

**The database keeps the fingerprint** (`09bc42f`, kept). Maps and marks had a running hash of the commands
already. Now the statement that appends a command extends the same hash, and the answer to every catch-up and
every ledger states it. A snapshot is kept only if the log had its fingerprint at its position. That is one
comparison, and it covers the whole history. News takes one query again.

The hash changed from XXH3 to SHA-256, because PostgreSQL has that one built in. It is still cut to 32 bits, since
a map remembers 1,024 of them: a restore goes unnoticed once in four billion. Its cost was not measured apart. In
`bench scale --nodes 1000 --duration 4s`, one run each, PostgreSQL took 0.89 cores against 0.79 at `722a608`, and every
stream was back in 4.7 s against 4.8.

## Four more ways in

A review of that change found a hole that had been there all along, and guessed a second. In tests, both made an
acknowledged stream read as absent. Every check compares the database with the map *as it is now*, so an
heir whose map was replaced in mid-adoption passed them all, and kept the manifests of the restored database.

- **A map from a peer** was taken if it was longer. Now it must also continue the node's own.
- **A leap of over 1,024 commands,** by a peer's map or a snapshot, cannot be compared with anything. Refusing it
  would strand every node that has been paused for long. So an adoption ends by looking for the map that began it
  among the fingerprints, and starts again if it is not there. Once it has ended, its mark is in the bucket.

A review of those fixes found the third, and a review of that one the fourth. Each lost an acknowledged record.

- **A recovery's commit** asked only that the epoch be sealed. A node that had read the trim point before a restore
  could finish the epoch after it, if that had been sealed again, and so skip a checkpoint that was no longer
  there. A checkpoint is no command, so the fingerprints agreed. The commit is now a compare-and-swap on the
  epoch's row: its count of commits, and the fingerprint at its seal, which settles what shards it had.
- **Rival recoveries** sent the same command with different checkpoints. If the loser's arrived late, in a restored
  database, the log looked as before, but named a checkpoint that had been swept. `Finish` now has a nonce.

That review went through every other write to the database and every deletion from the bucket, and by reading
found a guard for each.

## What it does not do

A node that has read nothing of what was lost sees nothing wrong, and only the marks in the bucket can stop it.
Until they do, an old owner whose seal was undone can answer stale reads. A mark that is over 1,024
commands old is held only to its position and its commits. And the simulation found none of these four, so
there may be more. The advice stands: stop every node before a restore.
