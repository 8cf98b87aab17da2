# Bug 612: parking a stream's next change cancelled a retry

**Found by** the review of `d26fb34c`.

**How it showed.** `freshet group retry` succeeded, and the worker never got the change, if it parked that stream's next one within a second.

**Cause.** Each parking gave the joined change a new number, and cleared its retry. A new number between the listing and the request made the request do nothing too.

**Fix.** Only the failure of a retry that a round has given ends that retry. A change that is only extended keeps its number.

**Cost.** A new event, so `GroupRecord` has version 133, from the cluster's version 4 on. A drop now also takes the changes that have joined since the listing.

**Test.** `a_retry_outlasts_the_parking_of_its_streams_next_changes`.
