# Bug 472: a recovery does not ask witnesses that have been sealed

**Open.** **Found by** an independent test of [the WAL's witnesses](witness-outside-the-store.md), on real processes, in two runs of two.

**How it shows.** Three writers lose the database. One acknowledges appends on its peers' word and freezes, and the store forgets those writes. A standby seals all three, serves the stream without the records, and uses their numbers again.

**The cause.** A recovery asks only live nodes. A sealed process still remembers, but is skipped, and is the youngest once it has joined again.

**A way to fix it,** untried: ask sealed members too, and have a process report a gap if it holds a statement beyond a committed end.

**The test** is expected to fail: `a_peer_that_has_been_sealed_too_still_tells_of_forgotten_writes`.
