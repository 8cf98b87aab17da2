# Bugs 807 to 809, and 850: gaps in the check of fresh changes

**Status:** 807 is open. **Found by** a tester of [that check](../decisions/checking-fresh-changes.md), on real nodes, before its release.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 807 | In a pause of 60 to 200 ms a change's head came, its stream was replaced, and then more bytes came on its connection. It reached the later stream in 24 of 28 runs. | The kernel gives the time of a read's last bytes. | None | `a_request_is_dated_by_its_head_though_its_body_comes_in_the_same_short_pause`, which is expected to fail |
| 808 | After a pause of 190 ms and a move or a crash, a held deletion took a later stream. | The earliest arrival, by which a new owner goes, was after the kernel's time. | It is no later than that time. | `a_request_is_dated_before_a_pause_that_is_too_short_to_show` |
| 809 | Behind a link of 20 ms each way, a change that followed its client's own creation got 503 in 53 of 60 runs. An erasure of a prefix left such a stream out. | The owner's clock was read too early, by the link's delay. | The link's quickest round trip is added, so an event within that time after a fresh change's arrival is a doubt. | `a_fresh_change_may_follow_a_creation_at_once_over_a_link_that_is_slower_than_a_commit` |
| 850 | An erasure of a prefix succeeded, and left out a stream whose creation had lain in a paused node for a second before it. | That request was received only after the pause, and so counted as later. | A creation whose arrival is in doubt by 250 ms or more gets the erasure refused. | `an_erasure_of_a_prefix_does_not_pass_over_a_creation_that_lay_in_a_paused_node_before_it` |

**Why 807 is open.** The door sees the same as if it had slept, and all bytes had just come. Linux joins a socket's unread segments and keeps the later time, so a peek at the first byte would not help either; that is by reading, and was not tried.
Dating every request by the door's last look would refuse a trim up to 125 ms after its client's own creation. Looking every few milliseconds would narrow both, and keep idle nodes awake.

A creation that is misdated so also counts as later than an erasure of its prefix, which then succeeds without it: 12 of 12 runs, and none with 0.4.0, which erased every stream that it found.
The two requests overlap, and the manual lets such a stream stay. To erase the creations of an erasure's first 250 ms would be bug 783 again, and to be refused for them would starve it while streams are being created.
