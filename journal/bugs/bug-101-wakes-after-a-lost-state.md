# Bug 101: after an accepted loss, a subscription missed records of healthy streams

**How it showed.** Found by a trial. The node with a subscription's own stream died, its last WAL objects were lost, and the operator resumed it. The matching streams were
on another node and had lost nothing, but their last records were in no wake until the next append.

**The cause.** Since [bug 78](bug-78-own-streams-after-a-salvage.md), a subscription goes on from its last state that is not lost. That state named the same dispatcher, which
therefore kept its open feed. The feed was past the changes that only the lost states had held.

**The fix.** The state counts the saves that have put changes from the feed into it. A dispatcher that loads another count than it last saved closes its feed, and reads again from that state's
position. Looking for the gap while loading would not do: a request may save on top of the older state before the dispatcher loads it.

**The test** is `a_record_is_in_a_wake_though_the_saves_that_told_of_it_are_lost`, which puts an earlier state back. Without the fix no wake came.

**Its cost.** One more number in the state, which is 0 where it is missing. The feed is also opened again after a save whose answer was lost.

**Attempts to break it.** A trial's six subscriptions with a failing receiver missed none of 3,490 streams through two kills, a stop and a pause.
A review judged the tests that the fix changed as strict as before.
