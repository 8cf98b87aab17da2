# Bug 36: three ways past a revocation or a refusal

Found in the review of `070fa5e` that listed bugs 1 to 78.

| How it showed | The cause | The fix |
|---|---|---|
| A revoked admin ran commands on a node that was starting. | The admin port did not wait for the settings, so that their shard could be repaired. | It answers 503, unless the map shows that shard as damaged or stopped, and the route is one that repairs it. |
| A suspended subject's webhook went on learning names, and its wake's token could write. | A subscription did not know its creator. | The state records the subject and the `iat` of its creator, and of a wake's claimant. The dispatcher and the callbacks check them as a token is checked. |
| A token that was refused a subscription read its state from `_freshet/subscriptions/`. | The right on the ID also counted as a right on that stream's records. | Reading, tailing, forking or following them needs `--admin` or `--read '*'`. |

**Its cost.** A node with `--tenants` gives no metrics until it has read the settings. After a revocation, the subject must repeat the PUT of each of its
subscriptions. Older states name no creator, and are bound by their next PUT. While the settings' shard is damaged, a revoked admin can still
give up its damaged data: nothing is left to tell that admin from the others, but for retiring the key.

**The tests** are `a_node_that_cannot_read_the_revocations_takes_only_the_commands_that_repair_them`,
`a_revocation_pauses_its_subjects_subscription_until_a_valid_token_confirms_it` and
`a_token_that_is_refused_a_subscription_cannot_read_its_stream_in_any_way`.

**Attempts to break it.** After an upgrade from the last release, a repeated PUT bound an older subscription, and a suspension then paused it.
The other ways to a state's records, such as a feed of a shorter prefix or a group with its name, were only checked by reading the code.
