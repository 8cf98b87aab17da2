# Bug 620: a stream whose forks were gone was deleted for good

**Found by** the review of `d26fb34c`. Each of 200 streams had had one fork, which had expired or been deleted. None could be brought back.

**The cause.** `keep` went by the stream's references. Only a check drops one, and nothing checked those of a whole source.

**The fix.** Under [the rule](../decisions/what-is-kept.md), a deletion waits while the references are checked, until one fork is found to exist. `DeleteUnlessForked` and `Replace` do the same, which replaces the checks that they queued for a second attempt.

**The cost.** The deletion of a source waits for its forks' owners.

**The test** is `a_stream_whose_forks_are_gone_is_kept_and_the_calls_behind_its_deletion_find_its_name_free`.
