# Bug 621: a purge ended the undo of later deletions

**Found by** the review of `d26fb34c`. A node that had been frozen through a purge requested another, which released 200 streams that had been deleted since.

**The cause.** [That request](purge-ordered-twice.md) served only clusters before version 3. Besides, every purge released whatever was kept when it came by, however long it had been queued or held up.

**The fix.** No node requests a purge any more. Under [the rule](../decisions/what-is-kept.md), a purge releases only the streams whose owners had not heard of it at their deletion.

**The test** is `a_purge_spares_what_is_deleted_after_its_request_even_across_a_failover`.
