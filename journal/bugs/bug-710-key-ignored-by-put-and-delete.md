# Bug 710: `PUT`, `PATCH` and `DELETE` ignored `Idempotency-Key`

**Found by:** a trial of the undo.

**How it showed.** A client that sent a key with a deletion could take its repeat for safe, and delete a later stream.

**Cause.** Only a `POST` was refused for a key that it would not heed.

**Fix.** Every change but an append gets 400 for a key, with the advice to send `Freshet-Last-Deletion`.

**Cost.** A client that adds the header to all of its requests must leave it off these.

**Test:** `a_change_that_would_ignore_its_key_is_refused`.
