# Bug 273: a restored cluster accepts offsets from after its backup

Open. A whole restore keeps each stream's ID, and so [its offsets' tag](bug-231-saved-offsets.md). Once a stream has grown past a reader's offset from after the backup, that reader goes on without the records in between.
`restore --prefix` has no such hole. `a_restored_cluster_refuses_the_originals_offsets_from_after_the_backup` is expected to fail.

| Option | Why it was not built |
|---|---|
| New IDs, as in `restore --prefix` | IDs are in every head, fork reference and lineage. A restore copies objects, and would have to rewrite them all. |
| A tag that depends on the cluster's life | The original's offsets must stay valid up to each stream's end in the backup, so each head would have to keep that end. And clients compute tags from IDs. |
| Skipping numbers, as after an accepted loss | The code exists, and a stale offset would get 410. But so would every reader at a stream's end, after a drill or a planned move too, and every `Freshet-If-Next` would fail once. |

The second is the right one. It needs a new kind of entry, logged at a stream's first write after the restore.
