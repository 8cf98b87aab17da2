# Bug 65: commands never gave up on a store, and one damaged backup stopped all later ones

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** With a revoked key or a bucket name that is answered with 400, `backup` and `verify` ran for ever, so cron raised no alarm. And a
prune that met a damaged old backup left its note unfinished, which failed every later backup.

**The cause.** The commands used a node's endless retries. The prune's note was a lock.

**The fix.** A one-off command exits with 1 once all of its stores have answered nothing but failures for a minute. All of them can be killed and run
again, so nothing is unwound. The note is no lock any more: see [bug 16](bug-16-slow-prune.md).

**The tests** are `a_command_gives_up_only_after_a_long_time_of_nothing_but_failures` and `a_prune_that_meets_a_damaged_backup_stops_no_later_backup`.

**The cost.** An outage of the store of over a minute ends a long backup, and the next goes on with what it had copied.

**Attempts to break it.** The original scripts find no harm. But `verify`, `rebuild` and `adopt-copy` were still waiting after 100 s for a database that
accepts connections and never answers. They, `restore` and `adopt-database` now probe it, and exit after a minute without an answer. The test is
`a_command_gives_up_on_a_database_that_never_answers`. They also exit once the database has refused one kind of statement for a minute, though it answers the probes:
`a_command_gives_up_on_a_database_that_answers_probes_and_refuses_a_statement`. On a read-only Postgres, `rebuild` exited with 1 after 61 s.
Each of the four tests was seen to fail: the prune's with a lock put back, and the others with the giving up taken out, where that of the silent database never ends.
Those three test the watchers, and not that each command has one.
By reading, a store that is silent ends a command only after requests have timed out, which takes ten minutes each.

**A later attempt by a trial.** On a read-only PostgreSQL, `verify`, `restore`, `adopt-copy` and `rebuild` exited with 1 after about a minute, and `rebuild`
came through a refusal of 45 s.
