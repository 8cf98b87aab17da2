# Bug 236: a node without `--tenants` served a suspended subject

**The cause.** Revocations were part of a subject's account, and only that flag, which is each node's own, made accounts.

**The fix.** Every node that asks for tokens follows the settings. The flag now means only limits and usage.

**What failed.** The first attempt gave every token an account. By their sizes, that would have more than doubled an entry of the cache of tokens.
So revocations left the account: subjects are hashed into 4,096 counters of changes, and a token looks at the settings only when its counter has moved. That takes 24 bytes a token.

**The cost.** A starting node with tokens needs the shard of `_freshet/tenants` before it serves, as one with the flag always did.

**The test** is `a_node_without_accounts_refuses_a_suspended_subject_and_takes_revocations`.

**An independent check.** In a cluster upgraded from 0.1.0, in which one node of three had `--tenants`, a revocation ended the tails on all at once. A suspended subject got nothing but 401 while all nodes were killed and others started.
