# Bug 334: just after a deletion, a new append with `create` fails with `not_found`

**Found by** the review of `72a49042`.

**How it showed.** One request appended to a chat. Another deleted the chat, and appended to it anew before the first had its answer. That second append failed, in all three clients.

**The cause.** The new record joined the first one's queue, and a queue that had stored a record never looks its name up again.

**A first fix** opened the queue again for another producer's record. That [undid erasures](bug-439-reopened-queue-undoes-an-erasure.md), and was taken out. A fix must know that the record was given after the deletion.

**The fix.** A client knows that of its own deletions. When `delete`, `erase` or `erasePrefix` returns, it tells its producers. Later records for that name wait until the old queue is empty, and then get a new one.
Earlier records still fail, and so do their producers' later ones.

**Its cost.** Such a record waits for the old records' answers. A deletion looks into each busy dispatcher.

**What is left** is another client's deletion. The producer sees the same answers whether its record came just before that or just after, and it must not store one that came before.
A look-up for each record would not tell either, since a look-up can be delayed past the deletion as the append can. So the append fails, truthfully, with nothing stored. A new producer's append then succeeds.

**The test** is the shared case "a record that follows its client's own deletion begins a new stream, though older ones are unsettled". It fails without the fix in every client.
`a_new_producer_looks_a_deleted_name_up_again` shows what is left. The review's script `append_to_a_recreated_stream_says_not_found.py` went from a harm of 105 to none, and that of bug 439 still shows none.
