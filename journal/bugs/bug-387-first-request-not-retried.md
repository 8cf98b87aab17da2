# Bug 387: Rust and the command line give up if their first request fails, or at a proxy's 408

**Found by** the review of `72a49042`.

**How it showed.** A command failed at once during a node's restart, or for one 503 or 408 of a proxy. The other clients waited, and succeeded.

**The cause.** The first request for the map was made outside any backoff, and a 408 counted as a rejection.

**The fix.** Both are retried within the patience. A failed TLS handshake and a 404 still end the connecting at once, since they rather show a wrong URL.

**Its cost.** With no node at its URL, a command fails only after its `--patience`, by default 60 s. On a terminal it says meanwhile what it waits for.

**The test** is the shared case "a proxy's 503 or 408 is retried, even for a client's very first request".
The review's script `command_gives_up_at_once_if_its_first_request_fails.py` now shows no harm, and nor does `command_takes_a_proxys_408_as_final.py`.

**An independent trial** of the first fix. Read, and both scripts show no harm.
