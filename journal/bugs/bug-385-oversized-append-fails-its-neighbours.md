# Bug 385: in a `batch`, one record over a lowered limit fails its stream's other appends

**Found by** the review of `72a49042`.

**How it showed.** With `--max-record-size` below 4 MiB, the sound appends before and after a large one failed with `invalid`.

**The cause.** TypeScript and Python join a stream's plain appends into one, and gave all of them its error. Rust gave a node's 413 to every item of the request, whatever its stream.

**The fix.** A joined append that is refused as `invalid` is sent again in halves, in order, until each refusal is one item's. Rust does the same with its request.

**Its cost.** Two more rounds for each halving, only after such a refusal.

**The test** is the shared case "in a batch, a record over the nodes' limit fails no other append of its stream".
The review's script `one_oversized_append_fails_its_neighbours_in_a_batch.py` now shows no harm.

**An independent trial** of the first fix. Read, and the script shows no harm.
