# Bug 666: a browser's `Idempotency-Key` on every POST stopped the clients

**Found by** the review of `d26fb34c`.

**How it showed.** Firefox can add that header to each POST, and a page cannot remove it. Every read, tail and producer then got 400.

**Cause.** Only a single append without a producer took the header, and the rest refused it as having no effect.

**Fix.** A POST is refused for it only where ignoring it could store records twice: a batch with an append that has no key, producer or `if_next`. Beside producer headers, the producer decides.

**Cost.** A caller who gives an append both a key and producer headers is no longer told.

**Test.** `a_key_on_every_post_is_refused_only_where_a_repeat_would_be_stored`.
