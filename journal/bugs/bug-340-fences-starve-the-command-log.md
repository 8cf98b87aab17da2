# Bug 340: one tenant's erasures by prefix delay every failover

**Found by** the review of `72a49042`. With 12,000 erasures of empty prefixes open, a failover took 8 to 26 s, and other tenants' erasures got 503.

**The cause.** Each erasure read a snapshot and proposed a command. Seals, recoveries and commits queued behind those.

**The fix.** A node's [`PrefixFencer`](../../crates/relay/src/forks/prefix_fence.rs) sets one fence at a time, for up to 32 waiting prefixes, which it takes from the tenants in turn. A fence could always hold several marks, so no format changes.

**The cost.** An erasure may wait for the fence before its own, which is two WAL commits and a command. A node fences at most 32 prefixes in that time.

**The test** is `fences_share_their_commands_and_another_tenants_does_not_wait_behind_them`, which saw 1,001 commands without the fix.
The review's scripts `one_tenants_erasures_stall_a_failover.py` and `one_tenants_fences_starve_the_command_log.py` give 0.

**An independent trial** of the first fix. Both scripts give 0.
