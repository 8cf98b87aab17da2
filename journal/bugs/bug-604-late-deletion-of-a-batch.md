# Bug 604: a deletion that had waited 15 s deleted a later stream

**Found by:** the review of `d26fb34c`.

**How it showed.** A batch's `delete` waited for its tenant's limit behind the shipped HAProxy, whose client had left after 10 s. A large append brought a deleted stream back in the same way.

**Cause.** The check of age came before the wait for the limit, and large bodies were exempt. HAProxy passed no hang-up on.

**Fix.** [The owner judges](../decisions/late-changes.md), and that page has the cost. HAProxy has `option abortonclose`. With it, a client that closes its sending side before the answer counts as gone, as it does at a node.

**Test:** `a_batch_that_waits_after_it_has_been_decoded_deletes_no_later_stream`, and "passes on that a client has hung up" in `balancers.test.js`.
