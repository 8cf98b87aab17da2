# Bug 661: a retry stopped a worker that commits every tenth change

**Found by** the review of `d26fb34c`.

**How it showed.** After `freshet group retry`, the worker got no change of any stream again. Nor did its successor.

**Cause.** A round ended only once it was committed, and the worker committed only once it had more.

**Fix.** A round's position carries that of its share. A round that is still followed 3 s after its last change ends its answer with that position, and any commit from there ends the round. Workers need no code for that. The filters of repeats begin anew there, since a round's records are out of order.

**Cost.** The worker waits for those 3 s. It needs the cluster's version 4. A filter of 0.4.0 does not begin anew: it drops the uncommitted records that lie before a retried change of their stream, if an earlier worker had parked that change and died.

**Test.** `a_worker_that_commits_only_once_it_has_more_gets_more_after_its_round`, and "a round of retries hides none of the records that come after it" in `testing/clients/shared/repeats.json`.
