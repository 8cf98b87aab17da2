# Bug 702: a purge in doubt was called not given

**Found by** a tester of the tools. PostgreSQL stalled during `freshet cluster purge`, which exited with 6. The order landed once the stall had ended, and released 50 streams that had been deleted after the command's end.
With two nodes in `--admin`, the command gave a second order and exited with 0, and the first landed later still.

**The cause.** `POST /purge` answered 503 for a proposal without an answer. Every other order answers 504, and the command line sends no second copy only after that.

**The fix.** The purge answers 504 too, so the command exits with 7. Such an order may still land, and then covers what was deleted before it did: no clock may narrow a purge.

**The test** is `an_order_that_the_database_did_not_answer_is_in_doubt`, which now has the purge among its orders.
