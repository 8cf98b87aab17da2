# Bug 319: an idle client gives its token to whoever took a stopped node's address

**Found by** the review of `72a49042`.

**How it showed.** A node was stopped while a TypeScript or Python client was idle, and another service took its address. The client's next calls gave that service the token and the records, and failed with its 401.

**The cause.** An address was checked once, and then trusted until a request to it failed.

**The fix.** The check has moved from the router to the place where requests are sent, so it covers calls, tails and requests for the map alike. It is repeated whenever the address may have changed hands:

| Client | Checks again |
|---|---|
| Rust | [On each new connection](bug-318-token-to-a-stranger.md) |
| Python | Before each new connection. A request through httpx also checks after a second of silence, since a proxy or a caller's transport may hide its connections. |
| TypeScript | After a second of silence, and in Node.js once any connection to the address has ended. `fetch` does not tell which connection a request will take. |

So outside Node.js, or with a `fetch` that has its own connections, a stranger that takes an address within a second of the node's last answer is not noticed. Only TLS closes that gap, as it alone stops an impostor.

**Its cost.** Two small requests before a call to an owner that has been silent for a second, or that needs a new connection. A busy client pays nothing.

**The test** is the shared case "a stranger that takes a known owner's address gets neither the token nor a record".
The review's script `idle_client_gives_its_token_to_a_dead_owners_successor.py` now shows no harm.

**An independent trial** of the first fix. Read, and the script shows no harm. A minute of direct calls through node faults kept every stream's order.
