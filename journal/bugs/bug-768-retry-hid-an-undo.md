# Bug 768: a retried change no longer told of its undo

**Found by** a tester of subscriptions and groups.

**How it showed.** A worker parked the change with `undeleted_ms`. Its retry had the records without that field, so a consumer that lifts its tombstone there never did.

**Cause.** A parked change does not store the field.

**Fix.** A retry inspects its stream. If that has been brought back, and the change has its first records, the retry has `undeleted_ms`. A consumer begins anew there, so the retry then has the stream's later records too.

Storing the field would need a new one in the request, which 0.4.0's workers do not send.

**Cost.** An inspection for each page of a retry. First records that were parked before the undo also bring the whole stream. It needs the cluster's version 4.

**Test.** `the_retry_of_an_undo_says_so_and_has_the_whole_stream`.
