# Feeding a warehouse

**Status:** in use.

A loader that was built as a user would build it could not work on several changes at once, could not be told to be behind, and had to copy its export to a bucket by hand, without the deletions.

## Many changes in hand

[Bug 246](../bugs/bug-246-work-committed-early.md) let a worker commit a change and all before it. With handlers that run at once, that commits a slow change when a later one finishes.
So `commitOnly` (a `ChangeTicket` in Rust) commits one change, and the position moves up to the first that is still in hand. A worker keeps the places that are *not* committed:
a set of those that are would grow without end behind one stuck change.

Such a worker always has something in hand, and so never gave streams to a newcomer.

| When its share is due to change | Verdict |
|---|---|
| Hand over at once | Two workers would write one stream. |
| Yield nothing until all is committed | A loader that waits for a full batch would wait for ever. |
| One pause of a fixed length | Fails for handlers that are slower than that. |
| **Pauses that double, with as long at work between them** | Chosen. Any handler gets there, and a loader that waits for a batch loses at most half of its time until then. |

## Lag

A position is an epoch and a time for each range of hashes, and has no counts. Counting the records that wait would read them all. So the lag is the age of the position's oldest part, which takes
one read of the group's stream. The command also counts changed streams, with a feed that it ends after 3 s.

The metric matters most when the workers are dead, and then no node hears of the group. So a node that has served a group reads it every 5 to 10 s until it is deleted. A list of all groups would
survive a restart of every node too, but is cluster-wide state that a tenant could grow. After such a restart, a group without workers has no metric until someone asks for its status.

## Deletions in an export

Rows with a `deleted` column would change the schema in the middle of a directory, and the counts of every existing query. So deletions have files of their own, in a folder that readers of the records skip.

The first idea was that another ID under a name means that the exported stream is gone. It is wrong: a feed that repeats itself can go back to an *earlier* stream of the name, and a live stream would be reported as deleted.
Such a name is only suspect, and is inspected before the next save. Forgotten deletions make every name suspect.

The table of names costs a first export of 300,000 streams with three records each 5.2 to 5.3 s of CPU time in place of 3.4 to 3.5 s, and takes its state from 6 to 21 MiB (development builds, three alternating runs).

## A bucket

| Commit point | Verdict |
|---|---|
| The file's own conditional PUT, with the state named after the file's hash | One upload. But a loader that moves the files it has loaded makes a finished save look unfinished, and records come twice. |
| A manifest, and a copy within the bucket | The store's interface has no copy, and the stand-in store could not test one. |
| **A manifest, and a second upload** | Chosen. It is the directory's protocol, with the upload in place of the rename. |

The state has rows for every stream, and is uploaded whole with each file. For hundreds of millions of streams it would have to be uploaded as differences.

**An attempt to break it.** For 40 s, 60 writers appended to 300 names and deleted them, and a node was killed. One export went to a directory and two raced for a bucket, each killed at random and started again (53 kills).
Neither place had a record or a deletion twice, and each one's records without its 1,542 or 1,313 deleted streams were exactly the cluster's.
