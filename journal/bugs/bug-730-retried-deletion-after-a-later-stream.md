# Bug 730: a retried deletion came after the name's later stream

**Found by** the review of `d26fb34c`, as a lead.

**How it showed.** A worker parked a deletion, and was given a new stream of the name. The retry then gave it the deletion, so a copy by name dropped the live stream.

**Cause.** A retry left a deletion out only if the same ID was back.

**Fix.** It gives the deletion only if the name has no stream. A later stream's ID has already told the worker of it.

**Cost.** None.

**Test.** `a_retry_leaves_out_the_deletion_of_a_stream_whose_name_has_a_later_one`.
