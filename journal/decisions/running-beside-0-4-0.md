# Running beside 0.4.0, and no longer beside 0.3.0

**Status:** in use.

**The problem.** 0.4.0 (`d26fb34c`) is released, with the cluster's version 3. This release must roll from it, and the code still had 28 gates for nodes of 0.3.0.

**The decision.** This release writes versions 3 and 4. A cluster of an earlier version opens after a full stop, whose first node raises the version.

| | What |
|---|---|
| Deleted | The writers of version 2's WALs, tables, heartbeats, commands and end copies. The refusals of views, keys, metadata, parking and the undo before version 3. The three writers during an upgrade. The list of former members, for heartbeats that name no witnesses. The repeat of a missed purge. |
| Kept | Every reader, since a node of 0.4.0 writes its WAL in version 2 until it is restarted. `PeerRequest::CutOff` and `Refusal::NotFinalised`, which hold the places of later variants. |

The frozen clusters of 0.4.0 also have metadata, snapshots, a key, a restored copy, a parked change, and streams that are kept for a century. A key lasts a day, so the tests only see that its stream opens.
The kept streams were meant to be undone by a test, but an unpacked archive is a copy, which ends every undo in 0.4.0 too. So that test has 0.4.0's own executable delete its streams.

**Work that was written before this.** Ties for late changes, the look-ahead of feeds, storms of connections, turns for cold reads and the shorter manual were written after `d26fb34c`, in commits that were not kept.
`dc03e746` to `d69c9b20` have their sum. Where an entry or a figure names `60f29fdb`, `149ca9e0`, `58666605`, `1aa0b55f`, `d9c80115` or `12bcfc35`, it means a build from that time.
