# Bug 297: the position that an append returned fitted any stream of its name

**Found by** the review of `72a49042`.

**How it showed.** Without any fault, a trim with the result of `client.append` destroyed the records of a later stream of that name.

**Cause.** To save 50 bytes, a JSON receipt had `next_offset` only for a conditional append. The TypeScript and Python clients made up the others, with zeros for the stream.
The binary answer had no tag at all, so Rust's `append`, `close` and receipts gave bare numbers, which `trim` and `append_if` take.

**Fix.** Every JSON receipt has the server's offset, and the code that chose among them is gone. The Rust calls return offsets, and `append --json` and `close --json` print one.

The binary answer has a version 3, in which the tags follow the outcomes. A client asks for it with `Accept`, and not by its request's version. A node of 0.2.0 would refuse a new version,
and the `freshet` command is replaced together with its machine's node, so it meets such nodes during a rolling upgrade. There its appends succeed, and return offsets that every stream refuses.

**Cost.** 50 bytes for each JSON receipt, and 6 for each binary one. Rust programs that use those results as numbers must add `.seq`.

**Test.** `no_position_that_an_append_has_returned_trims_a_later_stream`.

TypeScript and Python now take an append's offset from its receipt. Appends that a `batch` has joined get offsets in the receipt's stream. `offsetAt` and `offset_at` have lost their default, so the only wildcard that they make is for a number which the caller gives to `fork`. The test is the shared case "an append gives the offset that a read gives, even if it was joined with others".

**An independent trial** of the first fix. The script shows no harm. Against a node of 0.2.0, TypeScript dropped a condition in silence and Python raised KeyError (434). After the mend, the condition is refused.
