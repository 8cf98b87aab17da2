# Bug 402: removing one kind of expiry removes the other too

**Found by** an independent test of the clients. `Stream-Expires-At: none` removed a TTL, and `Stream-TTL: none` a fixed expiry. The stream is then kept for ever.

**The cause.** Both become `Expiry::Never` in `Configure`.

**The fix.** A request that removes just one of the two becomes `Op::ConfigureOnly`, which names the kind, and the owner leaves an expiry of the other kind alone.
An inspection at the relay would have raced with other changes. The Rust client and `freshet configure --no-expiry` have one setting for both kinds, and are unchanged.

**The cost.** Nodes of 0.2.0 cannot read the new op, so relays send the old one until the upgrade is finalised. A program that removed a fixed expiry with `Stream-TTL: none` must now name that expiry, or both.

**The test** is `removing_one_kind_of_expiry_leaves_the_other`.
