# Bug 402: removing one kind of expiry removes the other too

**Found by** an independent test of the clients. `Stream-Expires-At: none` removed a TTL, and `Stream-TTL: none` a fixed expiry. The stream is then kept for ever.

**The cause.** Both become `Expiry::Never` in `Configure`.

**It is open,** and nothing has been tried. `Configure` is sent between nodes and by released clients, so a new case needs a new version of the cluster and of the binary batch.
An inspection at the relay would race with other changes, and would break a batch's order.

**The test,** which is expected to fail, is `removing_a_fixed_expiry_leaves_a_ttl`.
