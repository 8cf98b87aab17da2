# Bug 339: moving shards are closed for a whole outage of the database

**Open.** No record is lost.

**How it showed.** Found by the review of `72a49042`. The database went silent during a drain, and the moving streams took no appends or reads until it was back. No node had failed.

**The cause.** An owner closes its shards before it commits their release, and must keep them closed while that commit is in doubt, or there could be two owners. The next owner needs the database to adopt them.

**The test** is `a_moving_shard_takes_appends_while_the_database_is_down`, which is expected to fail.

**Not tried yet.** Shortening both windows, and a handoff that the store decides. The latter is a new protocol, and needs a model first.
