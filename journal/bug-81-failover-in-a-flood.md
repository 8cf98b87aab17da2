# Bug 81: a failover is slow while appends fill the store's bandwidth

Found by the promise check, with `scripts/promise-check --only floods`. It is at `070fa5e` too.

**How it showed.** Each node could send the store 1 MB/s, and one tenant offered more. A dead node's shards were then away for 11 to 96 s.

**The cause.** Checkpoints yield to the WAL, so a flooded writer dies with a long WAL. Its recovery must upload all of that again, and yields to its own node's WAL too.

**Open.** The test is `a_failover_takes_under_ten_seconds_though_appends_fill_the_stores_bandwidth`.
