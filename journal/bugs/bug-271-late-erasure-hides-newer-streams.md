# Bug 271: a repeated erasure kept newer streams out of a restore

An erasure by IDs deletes no newer stream, however late it arrives. But [its record](bug-225-second-run-undid-an-erasure.md) had only names and prefixes, and each repeat wrote a new one.

On a real node, a user was erased by IDs, wrote a new stream, and the same request arrived again. The stream stayed, and a backup was taken. A new cluster from that backup lacked the stream, and reported it as `erased`.
A request with a `prefix` and an `after` did the same to the streams before `after`. So would a long erasure to a stream that is created behind its current page.

**The cause.** A mark of a name or a prefix covers every earlier backup. A request logged such marks even when it had no claim on what had those names by then.

| Option | |
|---|---|
| Date the record back to its plan | A backup between the plan and the erasure would give the erased streams back, unless clocks decided. |
| Log only IDs | It misses deleted streams, and the original of a restored copy, which has another ID. |
| **Log each mark only while it is true** | Built. It needs no clock, and a record is still a row of marks. |

| Mark | Logged |
|---|---|
| The prefix | By the first page, unless the log has got that mark since the plan. The plan's `planned` has the log's end. |
| A name | For any other stream of the request that is still stored, since no newer stream can have had its name. |
| A name with an ID | For a stream that is gone. It covers that stream and its forks, in a backup between two attempts too. |

**What failed.** The two new reads of the log made `an_erasure_before_any_call_of_a_running_restore_holds` fail. They widened an older gap: a restore could write a stream after the plan, and take its last look at the log before the record.
So an erasure of a name or a prefix, by a node or by the Rust client, now logs before it looks for its streams.

**Its cost,** counted and not timed. A first page is planned twice, and takes one more append and four reads of the log. A later page or a repeat takes two look-ups and 32 bytes of the log for each stream.
So the log, and a restore's memory, grow with the streams of erasures that have over 1,000.

## What is left

Doubt still counts as an erasure. A stream that is created between a plan and the first arrival of its request is left out of the backups from that time.
An erasure that begins with an `after` covers only the names that it finds.

The tests are `a_late_repeat_of_an_erasure_by_ids_keeps_no_newer_stream_out_of_a_restore` and the three after it.
