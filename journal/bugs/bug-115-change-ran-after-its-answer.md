# Bug 115: a change ran long after it had been answered `unknown`

**How it showed.** Found by a trial, in an attempt to break the fix of [bug 112](bug-112-long-call-closed-its-link.md). A relay's link slowed to 200 kB/s while an append
of 8 MB crossed it. A deletion behind it got 503 `unknown`. The client deleted the stream at its owner, created it again and appended. 30 s later the first deletion arrived,
and removed the acknowledged record. With 80 appends of 100 kB in place of the large one, 070fa5e lost the record too.

**Cause.** A call's deadline held only at its relay. The call stayed on its link, or in one of its owner's queues, for any time.

**What failed.** At first the relay gave up its link 0.8 s before a stuck change's deadline, so that the next link would fence it. That did nothing if no new link could be
made, if the change was young, or if it already waited at the owner. It has been removed.

**Fix.** The owner decides no change whose [deadline](../../crates/peer/src/deadline.rs) has come, or whose link has closed. It checks that once, under the stream's lock and after every wait:
for room, the shard, a cold load or a predecessor. A change that passes is in the WAL's queue, ahead of every later change of its stream.

The deadline is in the owner's own uptime. Each of its packets has a stamp, and the relay adds the time that is left to a stamp, less a tenth for drift. That errs early,
and needs no common time. A change that is refused with time to spare, as after a pause of its relay, is sent again with a fresh stamp. The relay keeps the stamp that says
the most, since on a slow link the latest can be seconds old.

The relay, for its part, no longer answers `unknown` while an owner could still decide the change:

| It answered early | Now |
|---|---|
| When it had a new link to the same owner, although the old link's calls could still wait there | The owner drops those |
| When it was isolated or stopped, or the shard was stopped | A change that has been sent waits for its deadline |
| At the deadline of a fork or an erasure, whose steps had later ones | The steps have their request's deadline |
| At an erasure's first failure | It waits for the other deletions |

**Tests.** The six with `run_after_its` in their names, in `crates/node/tests/cluster/links.rs`. An older test in `repeats.rs` expected an append to be stored after its `unknown`, by a
first sending that waited in the reorder buffer. Its successor expects a refusal for the gap, and that nothing is stored.

On real processes, one run of each of the trial's two scenarios lost nothing. In the first, the link went on carrying the expired append for 40 s, and every call behind it failed.
So a jammed link is now closed once no pong has come for a call's 9.5 s (`a_long_call_that_has_expired_does_not_keep_its_link_from_later_ones`). Safety does not depend on that.

**Cost.** The peer protocol has a new version, with a stamp in each packet and a deadline on each change. A change has about 8.5 s to be decided, in place of 9.5 s, and then gets 429 or `unknown`.
On an isolated node, the changes that were sent before it noticed get their 503 after 9.5 s, in place of about 3 s. [Bug 210](bug-210-cut-off-relay-answered-late.md) has made that 7 s for most.

**Limits.** As with any lease, the owner's uptime must run, at nine tenths of the relay's rate or more. A paused process and a suspended machine are covered. A virtual machine that is frozen
together with its clock, and not sealed for it, extends the deadlines by as long. P1 to P5 do not depend on this. A client that gets no answer at all knows nothing: its request may still be on its way.

**Attempts to break it.** A trial's scenario with a paused relay, which broke the first fix, lost nothing in two runs. Under 41 faults (links held, slowed and reset, pauses, SIGTERM), about 29,000 appends, creations, forks and deletions
had 294 `unknown` answers, and none took effect after a later change. The same checker found 9 that did in one run at `d01da9af`. A review judged the replaced test as strict as before. Clocks of different rates were not tried.
