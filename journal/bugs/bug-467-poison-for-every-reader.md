# Bug 467: a batch that crashes every reader of its WAL costs far more than seven deaths

**Open.** No record is lost, and no such batch is known: the test injects the crash.

**How it showed.** It was row c-2 of [the inventory](inventory.md). With one node and 16 shards, 53 nodes died before all shards were quarantined.

**The cause.** A recovery reads only the WAL's end, so an earlier batch first crashes the adoptions. Each shard's adoption then has its own three retries.

**The test** is `a_batch_that_crashes_every_reader_of_its_wal_costs_at_most_seven_deaths`, which is expected to fail.

**Not tried yet.** Declaring the reading of a WAL as a job apart from the building of each shard's runs. That is a new kind of job in the command log. Without it, nothing tells this from one guilty shard, whose neighbours must each be tried.
