# Bodies of 8 MiB, of any type

**Status:** in use.

**Problem.** A text or byte body was one record, and a record at most 1 MiB. The npm producer sends a
batch once it has *passed* 1 MiB, so every full batch got 413. It reports that only to `onError`, and
`flush()` resolves. `testing/conformance/clients/burst.js` shows it with 30,000 lines.

| Option | For | Against |
|---|---|---|
| Keep records at 1 MiB, and split larger bodies | No record grows | A JSON value cannot be split, so the producer would still lose a large one. "One body, one record" would fail at a size that clients do not know. |
| Let a record be as large as a body | The rule stays | Records of 8 MiB in memory |

The second costs nothing new. Links, the log, runs and reads all move an append's records as one piece,
and a JSON append could already be 8 MiB. So that is the default.

An operator whose readers need smaller records can lower `--max-record-size`. Text and bytes are then
split and not refused, because the protocol gives them no boundaries, and a refusal is what lost the data.

The 8 MiB now count only the records' own bytes, and no longer their framing. The setting cannot go
above that: the limits of batch calls and of links are sized for it.

A body may also hold [as many values as that producer can put into one](../bugs/bug-48-burst-of-small-values.md).
