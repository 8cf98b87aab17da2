# Bug 112: an append that took over 3 s to cross its link closed that link

**How it showed.** Over a link of 2 MB/s, every append of 8 MiB ended `unknown` after 3.3 s, with the small appends behind it. Found by a trial of the fix of
[bug 79](bug-79-messages-being-received.md), but it is older than that.

**Cause.** The relay's ping waited behind the call, and the owner had nothing to send meanwhile. So the relay closed the link as silent.

**Fix.** While one message takes longer than a tick to arrive, the owner says so in each tick in which bytes come. The relay already keeps a link
on which bytes flow, if the peer answers its probe.

**Test.** `an_append_that_takes_seconds_to_cross_its_link_does_not_close_it`, which got `unknown` before.

**Cost.** Five small packets a second during such a transfer. A call still has its deadline of 9.5 s, so the largest append needs a link of about 1 MB/s.

On real processes, the trial's scenario stored 10 of 10 such appends, in 4.3 s each. Before, 12 of 12 ended `unknown`.

**Attempts to break it.** In a trial's run at 2 MB/s, 5 of 5 appends of 8 MiB were stored, in 4.3 s each. At 200 kB/s the link was now kept for the whole 40 s of one such append,
and a deletion behind it ran long after its answer. That is [bug 115](bug-115-change-ran-after-its-answer.md), which is older, but to which this fix had added a trigger.

## A new tail waited behind the long call: fixed

Found by the same trial. The link no longer looked dead, so a new tail that had been on time was 39.6 s late. Behind a queue of smaller calls it was as late at 070fa5e.

Now a link counts as [jammed](../../crates/relay/src/peers/jam.rs) while its pong is late and its owner reports that it is receiving without a break. Tails then subscribe over a tail link, unless the
owner is short of CPU. Those that have subscribed already stay, since their updates travel the other way. A late pong alone would not do: it may wait behind pushes, which a second link would only double.

`a_new_tail_is_in_time_although_a_long_call_fills_its_link` failed before, and `tails_are_in_time_before_during_and_after_a_queue_of_small_calls_on_their_link` too.
On real processes, the trial's tail was at most 0.4 s late.

**Its cost.** A new signal in the peer protocol, and a probe and a second connection during a jam. A stream that has tails on both links is pushed twice. If the tail link was used, all of the relay's tails at that
owner read again when it ends, 3 s after the jam.

**Attempts to break the latest fix.** Through a jam of 50 s, a trial's old and new tails got every record in order and on time. But a tail link could die unnoticed, which is [bug 146](bug-146-unwatched-tail-link.md).
