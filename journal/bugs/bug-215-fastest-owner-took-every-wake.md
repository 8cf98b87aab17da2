# Bug 215: a busy subscription woke only for one node's streams

**How it showed.** Found by a trial that attacked the fix of [bug 201](bug-201-subscription-starved-its-feed.md). On three nodes under steady appends, with no fault, half of 30 quiet streams were in no wake after 40 s. They came when the load stopped. It was not at `070fa5e`.

**The cause.** A page of a feed is one owner's answer. The dispatcher pauses its feed during each wake, to free its memory, and that gives up the other owners' polls. The fastest busy owner then won every time.

**The fix.** After a pause, the other busy owners and those that have not been heard for 2 s are polled alone, until each has answered or a second has passed.
With only the latter, a slower owner got one page in 2 s, and the test failed in 43 of 100 runs.

**The test** is `a_feed_that_is_paused_after_each_page_gives_every_owner_its_turn`, which fails without the fix.

**The cost.** An owner without changes answers after half a second, so a busy subscription's next wake can wait that long every few seconds.
A poll that takes over a second is still given up. At 1.1 s for each request to the store, the trial saw new streams wait for over 60 s behind a busy named one, against 40 s without it, as at `070fa5e`.
