# A stream can have several lives

**Status:** in use.

Bugs 627 to 634 all assumed that a deleted ID never comes back. A *life* lasts from a creation or an undo until the next deletion.

## The design

**A life is named by the times at which it began and ended.** Both were stored already, so no stored format of a stream changes.

- The first change of a later life has `undeleted_ms`, and all of the records. No change of that life comes before it.
- A deletion has `deleted_ms`. Times never fall under one name, so these two put an ID's lives in order.
- An inspection has the `undeleted_ms` of the present life.

Any other change is of the life that the feed has last begun, or is a repeat. The last two fields need the cluster's version 4.

| Who keeps something by a stream's ID | What it does about lives |
|---|---|
| The filters of repeats in TypeScript and Python | Keep the life of the name's last change, and each ID's last ended life. Only a later life lifts a tombstone. |
| Their check for a rollback | Asks whether the ended life goes on, and not whether the ID exists. |
| A position within a stream | A scan passes over a life that has begun since the scan did. The next scan gives it whole. |
| A feed's cache of originals, for keys | Nothing. The owner gives the same answer in every life, and for a kept stream. |
| A subscription's links | Are of one life. The next life's link begins after the records that are settled, or older than the subscription. |
| Parked changes | A retry reads records by ID and number, which are the same in every life. The retry of a later life's first records gives that life whole. It gives a deletion only if the name has no stream. |
| An export's state, and the cookbook's loader | Take a deletion or an undo as a reason to ask the cluster. Neither can trust the order of what it is given. An export also [writes nothing behind a deletion's gap](../bugs/bug-703-export-lacked-an-undone-streams-records.md). |
| The Rust client and `freshet feed` | Keep nothing, and drop no repeats. |
| Live views | Keep nothing. A change is only a hint to list again. |
| Offsets, producers and keys | Are meant to outlast an undo. |

## The options

| Option | Why not |
|---|---|
| A count of undos in every change | An entry of the WAL and a run's delta are read without the stream's head, so each would have to store the count: two new formats, and bytes in every append. Streams that 0.4.0 has brought back would have none. |
| The head's `undeleted` in every change | The same, and a tombstone does not have it. |
| The name's last deletion, which every entry has | A stream that is created and deleted in the batch of the deletion before it has the same time at both ends. Clients would also have to compare logical times. |
| Each change's own time | A scan that resumes within a stream gives old records with a new time, which would pass for a rollback. |
| A look-ahead in a second feed | It was built for bug 630 alone, in `dc03e746`, and is removed. |
| Drop a later deletion if the last word on the name was a deletion | It spared a second deletion of a stream that had lingered for its forks. But the model found that the loader, which asks the cluster, had seen the life between, and kept it for ever. |
| A life in each wake | The receiver has no use for it. It is the subscription that must not believe an acknowledgement. |

## What is left

- Until version 4, a client hides a second deletion or reports a false rollback as 0.4.0's did, and a named stream's link misses an undo between two polls.
- A scan cannot pass over a later life if its runs had changes from a clock that was ahead. It then gives that life twice, which the filters absorb.
- The binary feed has neither time. Its readers need none, since a record's ID and number mean the same in every life.
