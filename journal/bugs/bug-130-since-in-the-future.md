# Bug 130: a live read from a time to come gave earlier records

**How it showed.** Found by a trial, in plain use. With `since` an hour ahead, a long-poll, SSE and `/v1/tail` all gave the next append.

**Cause.** A tail turned its time into a number at its first, empty chunk, and forgot the time.

**Fix.** A node's tail keeps the time, and skips the records before it. So do the three clients, since they resume by number: to name the time again would hide a trim.

**Tests.** `a_tail_from_a_time_to_come_gives_no_record_from_before_it_and_tells_how_far_it_is`, and one in each client. A review saw the node's and the Rust client's fail without the fix.

**Cost.** None. A reader of the protocol that goes on from an empty answer's offset has asked for that offset, and gets all records from there.
