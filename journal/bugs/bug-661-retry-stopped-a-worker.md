# Bug 661: a retry stopped a worker that commits every tenth change

**Found by** the review of `d26fb34c`.

**How it showed.** After `freshet group retry`, the worker got no change of any stream again. Nor did its successor.

**Cause.** A round ended only once it was committed, and the worker committed only once it had more.

**Fix.** A round's position carries that of its share. With `?leave_round=true`, a round that is still followed 3 s after its last change ends its answer with that position, and any commit from there ends the round. The filters of repeats begin anew there, since a round's records are out of order.

**A first fix** did that for every worker. But a filter of 0.4.0 does not begin anew. It dropped the uncommitted records that lay before a retried change of their stream, if an earlier worker had parked that change and died.
A node cannot tell that case without reading the share's feed. Nor can it give the worker a new generation instead, since `workInBatches` then drops the retried changes that it has in hand.

**Cost.** The worker waits for those 3 s. It needs the cluster's version 4, and a flag. A worker of 0.4.0 that commits only once it has more changes stops as it did, and loses nothing.

**Test.** `a_worker_that_commits_only_once_it_has_more_gets_more_after_its_round`, and "a round of retries hides none of the records that come after it" in `testing/clients/shared/repeats.json`.
