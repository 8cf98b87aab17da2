# Bug 250: a heartbeat of an unknown version said that nothing was durable

Found by reading. A report that could not be decoded was replaced by an empty one, whose durable prefix is 0. A recovery took that for the writer's fresh word, and so did not wait for the listing
that would have shown a long gap in the WAL. The stream then went on from before the gap.

**Fix.** `Heartbeat::durable` is `None` for such a report, and the recovery then searches as it does when reports are lost. To leave the recovery to a node that can read the report
would stop the shards for good after a rollback, although the WAL is readable.

**Test.** `a_heartbeat_of_an_unknown_version_is_not_taken_to_say_that_nothing_was_durable`.
