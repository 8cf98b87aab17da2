# Bug 614: a stream's time of change fell back after a trim

**Fixed.** **Found by** the review of `d26fb34c`.

An inspection hides the appends that are not durable yet. It then took the time of the last visible record for `changed_ms`, and knew of later changes of metadata, but of no trim.

The resident stream now notes its time of change at every entry that an inspection cannot hide, whatever its kind, and shows no earlier one. It uses a field that it had, so there is no cost.

**The test** is `an_append_that_is_on_its_way_does_not_take_the_time_of_change_back_before_a_trim`.
