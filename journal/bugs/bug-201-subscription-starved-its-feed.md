# Bug 201: a subscription whose wakes followed each other never read its feed again

**How it showed.** Found by a trial, with no fault. A stream was deleted before the worker read it, so the worker ended each wake without an ack. The subscription woke for that stream several times a second,
and an append to another was in no wake for the 90 s that were watched. A busy named stream did the same. So did 300 deleted streams, with a slow worker.

**The causes.** The feed was read only with nothing pending, or once a wake had been open for a second with no save. And when all 256 links were pending for deleted streams, their deletions waited in the feed behind a change that needed a link.

**The fix.** After 2 s without a change from its feed, a busy dispatcher waits for the feed alone, for up to a second. If instead its backlog has found no room, it inspects its links before the next wake, and removes those of deleted streams.

**The tests** are `a_record_is_in_a_wake_though_the_wakes_for_another_stream_follow_each_other` and `…every_link_is_pending_for_a_deleted_stream`. Both fail without the fix. The trial's four cases now pass.

**The cost.** While a subscription with a pattern has something pending and its feed is quiet, its next wake can wait for a second in every three. A blocked backlog costs an inspection of each link, at most every 2 s.
A poll that takes over a second is still given up by the next wake. A worker that never acknowledges 256 streams which do exist still holds up the rest.

## One page in two seconds

Behind a named stream that is always busy, a trial then saw the streams of a pattern wait 35 to 42 s for their wake on four nodes, with no fault. At `070fa5e`, 178 of 179 were in no wake.

**The cause.** The feed got one turn in 2 s, and a turn brings one page. A feed that is read so seldom falls behind the WALs, and a page from the runs covers four shards of one owner.

**The fix.** After a turn that has brought changes, the feed gets another with the next wake. That is the pace of a subscription without a named stream.

**The test** is `a_named_stream_that_is_always_busy_does_not_hold_up_the_streams_of_a_pattern`. It allows 15 s, and without the fix its streams took 34.

On four real nodes, with ten new streams a second for 45 s and a worker that takes 0.1 s, the streams waited so long for their wake. Each figure is of one run, of a development build on a busy machine.

| Worker | Before: median, longest | After |
|---|---|---|
| A webhook | 8.1 s, 25.1 s | 1.1 s, 4.8 s |
| One that claims wake after wake | 13.5 s, 37.8 s | 3.0 s, 10.9 s |
| A webhook, without the named stream | 1.1 s, 5.3 s | 1.2 s, 5.1 s |

**The cost.** While the pattern's streams keep changing, each wake for the named stream can wait for the feed, for up to a second. The runs had as many wakes as before. With slow workers, a feed that is behind still gets only about a page for each wake.
