# Bug 334: just after a deletion, a new append with `create` fails with `not_found`

**Found by** the review of `72a49042`.

**How it showed.** One request appended to a chat. Another deleted the chat, and appended to it anew before the first had its answer. That second append failed, in all three clients.

**The cause.** The new record joined the first one's queue, and a queue that had stored a record never looks its name up again.

**It is open.** Nothing is stored, and the caller is told so. A new producer's append then succeeds.

**What was tried.** The queue opened again if the refused append's first record had come after another producer's, when all earlier ones had been sent. The review's script `append_to_a_recreated_stream_says_not_found.py` then showed no harm.
But that [undid erasures](bug-439-reopened-queue-undoes-an-erasure.md), which is worse, so it was taken out. A fix must know that the record was given after the deletion. A client knows that only of its own deletions, unless it looks the name up for each record.

**The test** is the shared case `a_new_producer_looks_a_deleted_name_up_again`, which is expected to fail.

**An independent trial** of the first fix. The fix let delayed records of a second producer bring an erased stream back (439). It is undone, and 439's script then shows no harm.
