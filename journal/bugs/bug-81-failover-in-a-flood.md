# Bug 81: a failover is slow while appends fill the store's bandwidth

Found by the promise check, with `scripts/promise-check --only floods`. It is at `070fa5e` too.

**How it showed.** Each node could send the store 1 MB/s, and one tenant offered more. A dead node's shards were then away for 11 to 96 s.

**The cause.** Checkpoints yield to the WAL, so a flooded writer dies with a long WAL. Its recovery must upload all of that again, and yields to its own node's WAL too.

**The test** is `a_failover_takes_under_ten_seconds_though_appends_fill_the_stores_bandwidth`. At first it gave the store a quarter of its usual bandwidth, which
did not fill it, and failovers took 1 to 5 s. It now gives a tenth. A review judged that to be as strict: the fault is harsher, with the same seeds, limit and symptom.

**What failed.** Each attempt ran the test's first 8 seeds, with the kill after 25 s of flood. The times are until every shard was open again.

| Attempt | Failover | Why it was not kept |
|---|---|---|
| None | 34 s to over 40 s | |
| The recovery's uploads get its own priority, and lagging WALs take no heavy tenant's appends during a failover | 18 s to over 40 s | The WAL is too long even for a store that does little else. |
| A lagging WAL checkpoints every second, and takes no heavy tenant's appends while a batch has been without a checkpoint for 3 s or a failover is under way | 4 to 8 s | A burst can no longer wait in memory. In `appends_beyond_the_stores_bandwidth_wait_if_their_clients_do`, this with the first attempt refused 1,221 of 2,000 appends. |
| The same, but only after 12 s of lag | 4 to 11 s, and up to 15 s for a kill after 10 s | Appends stop while the checkpoints catch up. `appends_beyond_the_stores_bandwidth_are_refused_and_the_rest_stay_quick` failed in 11 of 30 runs. |
| A WAL that has lagged for 2 s accepts less and less as its bytes without a checkpoint approach 2 s of its bandwidth. It checkpoints at a quarter of that, and takes nothing during a failover | At most 8.6 s, in 16 seeds | `appends_beyond_the_stores_bandwidth_wait_if_their_clients_do` refused 560 to 970 of 2,000 appends, and a flood got 40% less through. |
| The same with 4 s for both | 5 s to over 30 s | That test failed 12 runs of 12. A WAL's lag comes and goes while its checkpoints starve, so the limit often did not begin. In one seed a healthy node was sealed. |

So the two goals conflict as long as a recovery reads and uploads a WAL before its shards are served. What a writer accepts beyond the store's capacity for checkpoints
is exactly what its failover must wait for.

**What is open.** [Serving before the checkpoint](../decisions/serving-before-the-checkpoint.md) took the upload of runs out of a failover, and that was not enough. The recovery must still read the WAL's last batches and store a copy of them,
and each new owner must download the whole WAL, all beside the flood. With real nodes on a store of 4 MB/s, no stream of the dead writer was served for 125 s, as with the release before.
The test is still expected to fail. While it looked only at the map it passed, and the bug was wrongly taken for fixed. It now also demands that the new owners have opened the shards.

By arithmetic, no priority can pass the test while the WAL may grow. Its store moves 120 kB/s, so a writer with a third of that logs up to 1 MB in 25 s. Two new owners would need up to 17 s to read it from a store that did nothing else.

**At `ac9b6553`** the test's first seed has owners for all shards after 10 s, but 11 of them are not served yet.
