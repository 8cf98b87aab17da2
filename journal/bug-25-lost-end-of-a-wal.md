# Bug 25: the loss of a WAL's end went unnoticed for a whole outage

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** The database was away for 15 s, the owner died, and its WAL objects of that time were lost. The stream came back with
status 200 and none of the records, and `verify` passed.

**The cause.** The only witness of a WAL's length was the last heartbeat. A rebuild had none at all.

**The fix.** Once a heartbeat or a commit has gone unanswered for 250 ms, the writer saves a [progress report](bug-07-long-gaps.md) every 250 ms
in which its WAL has grown. Recoveries and rebuilds report a WAL that ends before the latest one. Relays are not asked: an append that came
straight to its owner has no relay, so the reports are needed anyway.

**The test** is `the_loss_of_all_that_was_written_during_an_outage_of_the_database_is_noticed`.

**The cost** is that of bug 7.

**Open.** Objects that are newer than the last heartbeat or report have no witness, if all later ones are lost too. That is 0.1 s as a
rule, and half a second as an outage begins. To close it, each acknowledgement would have to wait for a second write.

**Attempts to break it.** The loss of one object, acknowledged just before its writer died, goes unnoticed as described. Bucket and database are then
exactly as if the append had never been sent, so no recovery can tell. The test is `the_loss_of_an_object_that_was_acknowledged_as_its_writer_died_is_noticed`.
Three log buckets make that second write.
