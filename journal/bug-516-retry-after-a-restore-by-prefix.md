# Bug 516: after a restore by prefix, a producer's first append is stored again

**Found by** an independent check of the inventory.

**How it shows.** A retry with counter 0 and no `Freshet-Last-Deletion` outlasts a backup and a restore. The restored stream then has its record twice. Later counters get 409.

**The cause.** A restore by prefix copies records, and not the producers' state.

**It is open, and no fix has been tried.** An import would have to carry that state, which needs a new kind of call and of WAL entry.

**The test** `a_producers_first_append_is_not_stored_again_in_a_restored_stream` is expected to fail.
