# Bug 384: an empty token ends `appendAll` on a text stream

**Found by** the review of `72a49042`.

**How it showed.** A model's first or last piece is often the empty string. `appendAll` failed there with `invalid`, in TypeScript and Python, and the rest of the answer was not stored.

**The cause.** Each piece became a record, and no record is empty.

**The fix.** `appendAll` skips empty text and bytes. A single `append` still refuses them, since it has to give a record's number.

**Its cost.** None.

**The test** is the shared case "an appendAll leaves out empty pieces of a text, and keeps an empty string of JSON".
The review's script `empty_token_ends_append_all.py` now shows no harm.

**An independent trial** of the first fix. Read, and the script shows no harm.
