# The cluster's version, and frozen releases

**Status:** in use.

## The problem

No test read bytes that another build had written, so a forgotten format version would have shown only at a user's upgrade. Releases
told each other apart by the first byte of their heartbeats, which could only say "equal" or "stop every node". A node that met a later
release's command exited with "the bytes are malformed".

## Frozen releases

`scripts/freeze` drives a release's own executable, and keeps what it stored and what it answered. The four archives of `070fa5e` and
`67822936` take 440 KB. Encoding old formats in the tests instead would have repeated whatever mistake the reader makes.

The first attempt kept checkpoints off throughout, to hold the last layer in the WAL. A purge waits for a periodic checkpoint, and so never
ended. The node is now restarted before the last layer.

A small cluster stores only some kinds of command and entry. So 359 single values were also found by mutating bytes, and encoded by `67822936`'s own code.
Values written out in the tests would have had to change with every type in memory.

## The version

| Question | Options | Choice |
|---|---|---|
| Where does a node declare its versions? | Heartbeats; its `Join` | The `Join`. A raise is then decided by the command log alone, in order with joins and seals. With heartbeats, an old node could join between the look and the raise. |
| How does the first start raise it? | A command of its own; the `Join` | The `Join`, if the version is older than any that the node writes. No rollback is possible from there anyway. It costs no round trip, and a new cluster's first epoch stays 1. |
| What does the log's fingerprint cover? | The command, encoded again; its stored bytes | The stored bytes, as in the database. Encoding again had frozen the format of commands for ever: no field could be added, and not even the version byte raised. |

Commands have version 10 as a result, so even `67822936` now names the cause: "format version 10 is unknown to this release".

## Running beside another release

| Question | Options | Choice |
|---|---|---|
| How does a writer learn the version? | An argument of every `to_bytes`; only where it is asked for | A value that names no version gets the oldest that its release writes, which every member can read. So a forgotten caller delays a new format, and cannot break a rollback. |
| What does a link speak? | The cluster's version; the newest that both ends have | The newest in common. Two nodes learn of a rise at different times, and their link would have had to be dialled again. The handshake has one more word. |
| How do a backup and a rebuild learn the version, without the database? | An object that `finalise-upgrade` writes; a field of each marker | The marker. An object written before the command would be wrong if the command failed, and one written after it would be late. A marker is never older than the tables and the WAL that it names. |
| Does a rise begin new node epochs? | Yes, for the WAL's format; no | No. That would hand off every shard for a format that can wait. A release whose new feature needs a new entry will have to. |
| What does a new `backup` do with a cluster of 0.1.0? | Take it in the new format; refuse | Refuse. One such backup makes 0.1.0's `restore` fail on that place, which is the only way back. |

Reading the code with two releases in mind found three faults:

- A `rebuild` that was too old took the bucket from its database, and only then failed on the markers. It now reads them first.
- A node two releases ahead of an unfinalised cluster would have joined, found the version too old, and joined again for ever.
- A map from a peer passed no check of its version.

## A release to upgrade to

| Option | For | Against |
|---|---|---|
| A switch at run time, in development builds | No second build | The "old" node would contain the new readers, and the test would show only that the switch works. |
| A patch to a copy of the source | Nothing in `crates/` | It breaks whenever a line near it changes. |
| A feature, which sets a constant | Every build checks the mock's code, and none ships it | The server's own crates are compiled twice: 10.5 minutes of CPU, on a machine that was overloaded. |

The feature was chosen. Cargo's `build-dir` lets both builds share their dependencies without overwriting each other's executable.

The first run failed as a real upgrade might. The mock wrote WAL 11, but one of the reader's two checks still took only 10. The rolling upgrade served every request all the same,
since a handoff reads no WAL. Only the kill after the finalising showed it, as an outage, and so did `verify`.

`chaos rolling-upgrade --size small` makes ten restarts in about 65 s. In four runs beside other work, with load averages of 50 to 80 on 32 cores, no request failed,
and the longest waits were 1.14, 1.17, 1.32 and, with three log buckets, 1.26 s. That wait is a handoff's, and is about the same between nodes of one release.

## Records of formats

The samples showed that old bytes are still read. They could not show a new variant, which breaks a rollback, or two fields of one type that change places.

| Option | Result |
|---|---|
| A stored type beside each type in memory | Not built. It doubles about a hundred types, adds a conversion to every entry of the WAL, and still needs a test to keep the stored ones still. |
| `serde-reflection` | Not tried. It describes named types by one format each, and entries and forks' links choose their fields by what they have read. |
| A deserialiser that invents values, and notes what it is asked for | Chosen. It records all formats in a second, and its values replace the search for samples. |

So a type in memory may still be the stored type, but no change to it is silent. Run on `67822936`'s own code, it found one forgotten version at once:
`SpooledOp` had gained kinds of op, and a wider retention, and was still version 1.

## What is left

- The mock changes bytes, and no behaviour.
- The SQL schema has one version, which a node must know exactly. The first release that changes it must keep the old functions beside the new.
- No record covers the JSON under `_freshet/`, what a command does to the map, or a hand-written encoding whose writer and reader change alike outside a table or a WAL object.
- A table's record is made of invented entries, so a new kind of entry demands a new version of tables too, whether or not they change.
- The plain list of a binary batch is still read, though no client since `070fa5e` sends it: the load generator does.

## The second version

The version rose to 2 before any format had changed, so that several fixes could wait for it. This release also writes version 1, which is 0.2.0's.
`chaos last-release` rolled from 0.2.0's executable, back and forward again, and finalised. Its longest wait was 1.24 s.
