# Bug 633: an undo woke webhooks for records that are older than their subscription

**Found by** the review of `d26fb34c`.

**How it showed.** After `freshet undelete`, a billing webhook was woken for every record from 0.

**Cause.** The stream counted as new.

**Fix.** The new link begins after the records from more than 10 s before the subscription, and after those that are *settled*. An acknowledgement alone does not settle a record, because of [bug 632](bug-632-webhook-missed-an-undone-stream.md). A later inspection that finds the same life does. The state remembers that for the last 256 deleted streams. Other acknowledged records come again, as the promise allows.

**Cost.** When the wakes pause for a second, an inspection of each acknowledged stream and one append. Up to 12 KiB more of state.

**Test.** `an_undo_wakes_for_no_record_that_is_older_than_the_subscription` and `an_undo_wakes_for_no_record_that_was_acknowledged_well_before_the_deletion`.
