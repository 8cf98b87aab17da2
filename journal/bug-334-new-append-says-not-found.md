# Bug 334: just after a deletion, a new append with `create` fails with `not_found`

**Found by** the review of `72a49042`.

**How it showed.** One request appended to a chat. Another deleted the chat, and appended to it anew before the first had its answer. That second append failed, in all three clients.

**The cause.** The new record joined the first one's queue, and a queue that had stored a record never looked its name up again.

**The fix.** Such a queue opens again if the refused append is a *fresh start*: its first record came after another producer's, when all earlier ones had been sent. It would have had a new queue, had the answer come sooner.
A producer's own later records and a backlog still fail. They were probably given before the deletion, and must not bring an erased stream back.

**Its cost.** A comparison for each record.

**The test** is the shared case "a new producer looks a deleted name up again, though an old record's answer is on its way".
The review's script `append_to_a_recreated_stream_says_not_found.py` now shows no harm.
