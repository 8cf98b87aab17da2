# An adoption waited for a WAL that waited for the adoption

**Fixed.** **Found by** seed 700541 of the simulation at `08d418e2`, the one failure among 1,100 fresh seeds. No release had it.

A new owner uploads the parts of a dead node's WAL that it cannot hold. [Each upload](bug-314-late-upload-outlives-a-purge.md) first checks that its epoch is live, by the read barrier.
If one query takes over 100 ms, the barrier leaves that check to the next batch of the WAL. But a standby writes its first batch only once it has opened a shard, or while the database is silent.
So after one slow query the shards stayed away for as long as the node ran. No request was failing, so the node did not give them up either.

| Option | Verdict |
|---|---|
| Begin the WAL before the first shard | A recovery does not fence the WAL of a node without shards, so a batch would prove nothing. Not built. |
| Repeat the barrier's check every second | It passed the seed. But it adds an answer to the open batch each time, and needs a quick query. |
| **After 500 ms, also ask the database, and wait for up to 8 s** | Chosen. It is the barrier's own test, with more patience. |

**Wrong guesses.** We first blamed the WAL's reader, which had just changed. Our first two tests then passed without the fix: on a database that is slow for every call, a progress report lets the WAL begin.

**The test** is `a_node_without_shards_adopts_a_log_that_it_cannot_hold_though_one_query_is_slow`.
