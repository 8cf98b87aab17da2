# Record headers

**Status:** in use.

**Problem.** An event's type or a trace's ID had to go into its body. That changes what plain readers see, and is impossible for
text and bytes. S2, PicoMQ and Kafka have headers for this.

## Where they are stored

| Option | |
|---|---|
| A field of `Span` and `Append`, like the timestamp | It changes the WAL, the tables, the wire between nodes and the binary batches, and costs every append a byte. |
| An envelope inside the body, made by the HTTP layer | Something must tell an envelope from a body that looks like one, and every plain read and sub-offset must unwrap it. |
| **Behind the flags byte that each packed record already had** | A record without headers keeps its bytes, so no stored format has a new version. |

`Bodies` travels as opaque bytes through the relay, the WAL, checkpoints, compaction and forks, and none of those changed. The
exception is the fork that cuts a record, which builds a new one and now copies the headers too. `Bodies::iter` still gives bodies alone, so
plain reads and their offsets could not go wrong. The price is that code which rebuilds records from it drops their headers, as `restore --prefix` did at first.
The headers have one length in front, and a reader that does not want them skips them in one step.

One thing did go wrong, and was found by reading. A response is charged by its length, and a plain read of large records shares their
buffer. With 16 KiB of headers on bodies of one byte, a client could have held megabytes and paid for a few hundred bytes. Such records are now copied.

## What they are

- **A map of text,** where S2 and Kafka have a list of byte strings that may repeat. A map is an object in JSON and in both
  languages, and needs no base64. Names are stored sorted, so one pass shows that none repeats.
- **No control characters,** as in HTTP. JSON writes one as six bytes, and a response is charged to its client before it is written.
- **They count towards the 8 MiB** of a record and of an append, on which the bounds of frames, WAL batches and blocks rest.
- **A parallel array in JSON,** like `timestamps_ms`. An object around each record would have been a second shape for `records`.

## Tests and cost

In the simulation one record in four has a header that follows from its mark, and every read checks it. So each seed takes headers
through failovers, checkpoints, compactions and forks.

A record without headers is stored in the same bytes as before. To see what it costs in CPU, the old and the new `Bodies` were
built on their own in release mode, and Cachegrind counted their instructions on records of 100 bytes. No command here repeats that.

| Instructions for each record, old and new | Packing | Decoding | Iterating |
|---|---|---|---|
| Appends of one record | 398, 404 | 143, 143 | 71, 70 |
| Appends of a hundred | 129, 131 | 43, 49 | 41, 48 |

That is at most seven instructions a pass, beside the microseconds that a record costs a node. Marking the branch for headers as cold made
iterating slower, at 75 to 113. A JSON page also makes one more pass over its records, to see whether any has headers.
