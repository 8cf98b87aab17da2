# Bug 376: one refused record ends a Node.js process

**Found by** the review of `72a49042`.

**How it showed.** In the documented loop, which awaits `ready` and `flush` but not `append`, one record for a closed stream ended the process. Every other producer's queued records went with it.

**The cause.** Nothing handled the rejection of `append`'s promise.

**The fix.** The client marks that promise as handled when it fails, since `flush` reports the failure.

**Its cost.** A program that awaits neither `append` nor `flush` no longer learns of a failure.

**The test** is "a failed append that nobody awaits is left to flush, and ends no process".
The review's script `unawaited_append_kills_the_process.py` now shows no harm.

**An independent trial** of the first fix. Read, and the script shows no harm.
