# Bug 192: an expired stream's bytes can outlast `--reclaim-within`

**Open. It has no test yet, and no fix has been tried.**

**How it shows.** Found by a tester, on real nodes without a fault. With a bound of 120 s, up to 4 of about 72 expired streams in a run left the bucket late, the last after 134 s. It showed in 8 of 15 runs, and at `070fa5e` too.
Deletions and trims were never late.

**The cause, by reading.** Only a compaction from the oldest run looks for expiries. A partial one gives its table a new time of writing, and `reclaim_from` counts from that, so the wait begins again.
A late record took three rewrites, where `rewrite_interval` allows for two. Merges of tiers may do the same at the default of 24 h.
