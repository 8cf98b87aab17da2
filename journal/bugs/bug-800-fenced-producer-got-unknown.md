# Bug 800: a producer that was fenced at a failover got `unknown`

**Found by** the promise check, and listed as w-18 in [the inventory](inventory.md). A claim's holder got `unknown` for an append that was in flight when its owner died.

**The cause.** A relay sends a producer's append again without a look at the dead owner's WAL, since the new owner knows a repeat. But that owner forgets a producer's counters once a successor has fenced it. Its refusal then says nothing of the first attempt.

**The fix.** After such a refusal the relay reads the WAL, as for a plain append. The client gets the append's numbers, or the refusal.

**The cost.** That append, and its stream's later ones at that relay, wait for a read of the WAL. An append that has lost two attempts still gets `unknown`.

**The test** is `a_producer_that_is_fenced_at_a_crash_learns_whether_its_appends_were_stored`.
