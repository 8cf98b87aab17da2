# Bug 240: tokens and peer links were unencrypted by default

**The fix.** Beyond loopback, a node refuses to open the peer port, or a port that takes tokens, without TLS, unless it has `--allow-plaintext`.

**What was left out.** A port with `--allow-anonymous` needs no second flag: it has no secret, and whoever can see its traffic can mostly read the streams anyway.
A client's `http://` URL, and a store's, say outright what they are.

**The tests** are `a_node_listens_beyond_loopback_only_with_keys_or_when_told_outright` and `peers_go_beyond_loopback_only_with_tls_or_when_told_outright`.

**An independent check.** Reading the change found no port that escapes the rule. The changed test keeps its earlier cases, and is stricter.
