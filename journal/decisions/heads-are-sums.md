# A stream's state is a sum of log entries

**Status:** in use. [Whole heads](whole-heads.md) spare most lookups the sum.

## The problem

Three things turn log entries into stored state: a checkpoint, the recovery of a dead node, and a
merge. Each could have had code of its own. Two requirements pull against the obvious layout, in
which every run holds a stream's whole head:

- Recovery would have to load every stream that the dead node had touched, to write its head. That
  is one GET for each of some 50,000 streams, inside a failover that should take 2 s.
- A stream with 100,000 producers would write all of them, about 3 MB, in every checkpoint.

## Options

Neither alternative was built; the figures in this entry are arithmetic.

| | Recovery reads | A checkpoint writes | Waking a cold stream |
|---|---|---|---|
| Whole heads in runs, small entries in the log | the log, and every touched stream | all of each touched head | 1 GET |
| Whole heads in the log too | the log | all of each touched head, and so does every append | 1 GET |
| **Runs hold only what their stretch of the log added** | the log | what changed | 1 GET for each run that knows the stream, in parallel |

## The choice

The third. Every entry is complete in itself, and `Head` has two operations: `apply` an entry, and
`absorb` the head of the next stretch. A property test checks that any way of cutting a history into
stretches gives the same sum. Then:

- A checkpoint is a function of log entries and nothing else. The live node and the sealer call the
  same one, and neither needs a manifest or a dirty bit.
- The heads in memory hold no locations. A merge changes where records are and tells nobody.
- Entries name no shard, since the name's hash does. So a split needs no checkpoint, and moves
  nothing in memory: it is one SQL statement. An entry outside the node's shards can only mean that
  the database has lost a handoff, and stops the sealer.

It costs more GETs to wake a stream that was written over a long time, but no more round trips. An
idle stream ends up in one run. An active one's rows have since got [whole heads](whole-heads.md) too.

## Expiry is a deletion

A merge cannot drop a stream that looks expired: the owner may have a later use of it in memory, and
two nodes' clocks may disagree. So a merge only reports such names. The owner loads each, and logs a
deletion if it really has expired, as it does when a request finds one. A stream that was once
answered with 404 therefore stays gone, whatever a clock does. Reads of a stream with a sliding
lifetime log a touch, at most once in each sixteenth of that lifetime, and the stream lives a
sixteenth longer to make up.

## Manifests and references are one table

SQL has one row for each table of each shard. A shard's rows are its manifest, and an object's rows
are the references to it, so the two cannot disagree. A checkpoint inserts a row for each shard, and
does not rewrite manifests that may have thousands of tables.
