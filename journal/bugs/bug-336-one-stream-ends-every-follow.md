# Bug 336: one unavailable stream ends every `follow` loop

**Found by** the review of `72a49042`.

**How it showed.** A node's streams stayed away for longer than the client's patience, and the loops of healthy streams failed too. So did a `tail` with `onEnd`, in TypeScript and Python.

**The cause.** A tail took one stream's transient error for its whole request's.

**The fix.** Once the patience has run out, that error ends only its own stream.

**Its cost.** The stream's own followers then read by themselves, and so fail only after a second patience.

**The test** is the shared case "a stream that stays unavailable ends alone, and the tail's others go on".
The review's script `follow_of_a_healthy_stream_fails_with_another.py` now shows no harm.

**An independent trial** of the first fix. Read, and the script shows no harm.
