# The cluster's version, and frozen releases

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

## What is left

This release supports only version 1, so no writer looks at the version yet, and no operator's command sends `RaiseVersion`. Nodes
understand that command already, because the next release will send it to them. Links do not negotiate a protocol yet.
