# Bug 318: the Rust client gives its token to whoever has a node's address

**Found by** the review of `72a49042`.

**How it showed.** From the client's network, a node's `--url` led to an nginx that wanted a password. The command line sent it the token and the records, and failed with its 401.

**The cause.** The Rust client used an address from the map at once. The other clients first ask it for two clusters' IDs, without a token, and expect it to refuse the wrong one.

**The fix.** Every new connection to an address from the map, over HTTP/2 or HTTP/1.1, begins with those two requests. A connection that fails them counts as not made, so other nodes relay.
That also keeps [bug 319](bug-319-token-to-a-successor.md) out of the Rust client.

A node that was short of CPU answered both requests with 204, so no client could recognise it, and others had to relay to it. It now refuses the wrong ID then too.

**Its cost.** One round trip for each new connection to an owner, or two over HTTP/1.1. In a failover, that is paid only for a new owner which the client had not used before.

**The test** is the shared case "a stranger at an owner's address gets neither the token nor a record", from which the Rust client had been excepted.
The review's script `command_gives_its_token_to_a_stranger.py` now shows no harm.

**An independent trial** of the first fix. Read, and the script shows no harm. No other attack was tried.
