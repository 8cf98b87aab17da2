# Bug 370: a late erasure by name destroys a later stream

**Found by** the review of `72a49042`.

**How it showed.** A node behind the shipped HAProxy paused for 20 s. `erase(name)` ended as `unknown`, the program repeated it, and used the name again. The node woke, and erased the new stream.

**The cause.** All three clients, and so the command line, sent `POST /v1/erase?stream=NAME`, which erases whatever has the name when it runs. [Bug 96](bug-96-late-erasure.md) was the same for prefixes.

**The fix.** `GET /v1/erase` now plans a name as it does a prefix, and the clients take the same steps for both: plan, log and fence, plan again, and erase by ID. A late copy finds its ID gone.
Nor does it log the name again, which would make a restore leave the later stream out.

The request that deletes is still not repeated while it is in doubt. A restore can replace a stream between its plan and its deletion, so a client that has deleted nothing plans again.
After a lost answer it could not tell that from its own deletion, and would erase a successor.

**Its cost.** An erasure by name takes four requests instead of one, and a third record in the erasure log. The clients need nodes of this release for it. A plain `POST /v1/erase?stream=` still names no ID.

**The tests** are the shared cases "no late copy of a name's erasure harms a later stream, or one under that name" and "the erasure of a free name refuses a first record that is on its way".
The review's script `late_erasure_by_name_destroys_a_later_stream.py` now shows no harm.

**An independent trial** of the first fix. The script shows no harm. Erasing a deleted source takes its fork. On a node of 0.2.0, the new erasure fails with 400 and erases nothing.
