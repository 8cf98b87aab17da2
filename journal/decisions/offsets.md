# The record's number is the first half of an offset

**Status:** in use. The second half now [names the stream's history](offsets-name-their-history.md).

**Problem.** The protocol calls offsets opaque, and its reference server writes them as two numbers
with `_` between them. Freshet copied that shape, with zeros in the first half and the record's number
in the second. But `y-durable-streams` 0.2.7 adds 1 to the second half of a snapshot's offset to get
"the position after it". On Freshet that skipped a record, so whoever opened a document after a
snapshot lost the next edit. The conformance suite does no such arithmetic, and passed.

| Offset of record 42 | The package's own 61 tests, through a balancer to three nodes |
|---|---|
| `0000000000000000_0000000000000042` | 53 pass |
| `0000000000000042_0000000000000000`, with the second half ignored | 61 pass |

One run each, with the tests' built-in server replaced by the URL of `freshet-lab up --nodes 3 --balancer`.
`testing/conformance/clients/yjs.js` keeps the case, and loses the edit with the first shape.

**Not tried.** An offset with no `_` would be left alone by this package. But the conformance suite
sends `0000000000000000_0000000000000000` as the start of a stream, so that shape has to be read anyway.

**Since [bug 231](../bugs/bug-231-saved-offsets.md)** only the last four digits are ignored. The twelve before them name the stream.

**Cost.** An offset has many spellings now. The second half must still be sixteen digits, so one that
was cut short is refused. An offset in the old shape reads as the start of the stream; no release ever
wrote one.
