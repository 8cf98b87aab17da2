# Bug 273: a restored cluster accepts offsets from after its backup

A whole restore keeps each stream's ID, and so kept [its offsets' tag](bug-231-saved-offsets.md). Once a stream had grown past a reader's offset from after the backup, that reader went on without the records in between.
`restore --prefix` has no such hole. `a_restored_cluster_refuses_the_originals_offsets_from_after_the_backup` is the test.

| Option | What stands against it |
|---|---|
| New IDs, as in `restore --prefix` | IDs are in every head, fork reference and lineage. A restore copies objects, and would have to rewrite them all. |
| A tag that depends on the cluster's life | The original's offsets must stay valid up to each stream's end in the backup, so each head would have to keep that end. And clients compute tags from IDs. |
| Skipping numbers, as after an accepted loss | The code exists, and a stale offset would get 410. But so would every reader at a stream's end, after a drill or a planned move too, and every `Freshet-If-Next` would fail once. |

The second was built. A restore begins its command log in a new [era](../../crates/values/src/numbers.rs), which is the high bits of every epoch. A stream's state has its epoch already, so no encoding changed.
Only a feed's changes have none, and its response has the era in a header.

Each head must keep its end in the backup. An entry at a stream's first write would have put a check on every append, and a new kind of entry into the WAL. Instead the restore writes one run
with a row for each stream, as an accepted loss does. The row uses the list of originals that `restore --prefix` has. That costs one scan of the heads, which was not timed.

## What is left

- Two restores from one era pick the same new era once in 4,096 times, and then accept each other's offsets.
- [A snapshot that is put back](bug-208-positions-in-a-copied-folder.md) begins no era. [Other copies do](../decisions/eras-for-copies.md).
