# Bug 144: a fork of a deleted source failed with `exists`

**How it showed.** Found by a review. If the source was deleted and kept for its forks, `fork()` in TypeScript and Python said that the new name exists.

**Cause.** The protocol has one status, 409, for both.

**Fix.** That 409 has `Freshet-Refusal-Reason: gone`, and the two clients give `gone`. Rust gives the status with the node's message, as before.

**Tests.** The end of "a stream goes from its creation to its deletion", in both clients.

**Cost.** None.
