# Bug 320: an `appendAll` that awaits its first value brings an erased stream back

**Found by** the review of `72a49042`.

**How it showed.** A model took two seconds for its first token, and the chat was erased after one. `appendAll` created the stream again, or filled its successor, and succeeded. Python's did too. Rust has no such call.

**The cause.** A sequence learnt its stream only from its first acknowledgement.

**The fix.** Unless its values are at hand, `appendAll` looks the name up when it begins. Each append names the earliest look-up of its queue and of its records' sequences, so the owner decides.
The client cannot decide by comparing two look-ups: for a free name each gives the present time, whether or not anything was deleted.

If an append is refused for a sequence's look-up, that sequence fails. Other producers' records in the queue are sent again under a new epoch, except where `fetch` resends by itself.

**Its cost.** One look-up for each `appendAll` that may wait. It is made [while the first value is awaited](bug-433-append-passes-a-look-up.md), and in plain Python before that value is asked for. A free name's look-up can go out of date after five minutes, and the call then fails with `not_found`.

**The test** is the shared case "an appendAll that awaits its first value brings no erased stream back, and fills no later one".
The review's script `append_all_brings_back_an_erased_stream.py` now shows no harm.

**An independent trial** of the first fix. The script shows no harm. Deletions of other names, expiry, forks and a wait of 5.5 minutes caused no false failure. Its look-up let later appends and flushes pass (433), which is mended.
