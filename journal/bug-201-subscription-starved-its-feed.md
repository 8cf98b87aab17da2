# Bug 201: a subscription whose wakes followed each other never read its feed again

**How it showed.** Found by a tester, with no fault. A stream was deleted before the worker read it, so the worker ended each wake without an ack. The subscription woke for that stream several times a second,
and an append to another was in no wake for the 90 s that were watched. A busy named stream did the same. So did 300 deleted streams, with a slow worker.

**The causes.** The feed was read only with nothing pending, or once a wake had been open for a second with no save. And when all 256 links were pending for deleted streams, their deletions waited in the feed behind a change that needed a link.

**The fix.** After 2 s without a change from its feed, a busy dispatcher waits for the feed alone, for up to a second. If instead its backlog has found no room, it inspects its links before the next wake, and removes those of deleted streams.

**The tests** are `a_record_is_in_a_wake_though_the_wakes_for_another_stream_follow_each_other` and `…every_link_is_pending_for_a_deleted_stream`. Both fail without the fix. The tester's four cases now pass.

**The cost.** While a subscription with a pattern has something pending and its feed is quiet, its next wake can wait for a second in every three. A blocked backlog costs an inspection of each link, at most every 2 s.
A poll that takes over a second is still given up by the next wake. A worker that never acknowledges 256 streams which do exist still holds up the rest.

## What is left

Behind a named stream that is always busy, a tester saw the streams of a pattern wait 35 to 42 s for their wake on four nodes, with no fault. The wait did not grow. At `070fa5e`, 178 of 179 were in no wake.
The feed gets one turn in about 2 s, and a turn brings one owner's page. No further fix has been tried, and this has no test yet.
