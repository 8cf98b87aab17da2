# Bugs 134 and 142: an overwrite deleted a stream that it could not put back

**How it showed.** Found by a trial. A stream had a record from before `--max-record-size` was lowered. The command deleted it, restored a part, and ended the whole run with a 413
that named no stream (bug 134). A review added that a node creates `_freshet/tenants` again if its restore is slow to follow the deletion. That restore then failed, and left no revocation in force (bug 142).

**The cause.** The command checked only that it could read the backup, and the deletion and the first append were two requests.

**The fix.** `Op::Replace` is the deletion and the first append in one decision and one WAL batch. So the name is never free, and whatever refuses that append, such as a full disk
or a missing right for a TTL, also stops the deletion. Before it, the command makes all later ops without sending them, and validates them. It then sends up to two probes that change nothing: the largest
record, in an append whose condition cannot hold, and a skip of no numbers. So the node applies its own rules, and the command needs no copy of them.
A batch that is rejected with 403 or 413 is sent again an item at a time, and only the stream at fault fails. A tenant's limits only delay requests, so they need no check.

**The tests** are `a_stream_with_a_record_that_is_too_large_by_now_is_left_alone_and_stops_no_other`, `a_stream_that_is_created_whenever_it_is_missing_can_be_overwritten` and
`replacing_a_stream_needs_the_rights_to_delete_it_and_to_create_it`. No test covers the full disk or the probe for a skip.
A review saw the second fail with the deletion and the first append as two requests.

**The cost.** One more op in binary batches. A stream of several appends has its largest record sent twice. A token without rights now fails each stream by name, and exits with 1.

**What no check can foresee.** A disk that fills, or a token that expires, after the first append leaves the stream short until the command is run again. So do nodes whose limits differ.

**Attempts to break it.** A trial's case with a lowered record size passes, and tokens without the right to delete or to trim left a stream untouched. Long-polls and a feed saw each replacement as a deletion. A full disk was not tried.
