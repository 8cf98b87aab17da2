# The journal

The journal says why things are as they are, what was tried, and what failed.

| Folder | Holds |
|---|---|
| [Decisions](decisions/README.md) | One file for each design: its status, the problem, the options with their numbers, and the wrong guesses |
| [Measurements](measurements/README.md) | Runs of the benchmarks, and trials of the promises |
| [Bugs](bugs/README.md) | One file for each: how it showed, its cause, the fix, and its test |

Older entries use [former names](former-names.md), such as steward and merge. Their figures name the build
where it matters: "with LTO" is today's `dist` profile, and "without LTO" is today's `release`.
A *trial* is an attempt to break a change, and a *review* is a reading of it. Each was made apart from the writing of that change.

## Where to begin

| Question | Entries |
|---|---|
| When is an append durable? | [Carry](decisions/carry.md), [the WAL in rings](decisions/wal-rings.md), [a witness outside the store](decisions/witness-outside-the-store.md), [the model](decisions/sealing-model.md) |
| What does a failover wait for? | [Liveness](decisions/liveness.md), [serving before the checkpoint](decisions/serving-before-the-checkpoint.md), [a restart of all](decisions/a-restart-of-all.md) |
| What sets the bill? | [One rule for writers](decisions/one-rule-for-writers.md), [packs](decisions/packs.md), [a year of history](decisions/a-year-of-history.md) |
| Where does the CPU go? | [The door](decisions/the-door.md), [whose HTTP/2?](decisions/whose-http2.md), [thin links](decisions/thin-links.md), [the cost of a record](measurements/cost-per-record.md) |
| How does an overload end? | [One queue](decisions/one-queue.md), [the backlog](decisions/the-backlog.md), [store congestion](decisions/store-congestion.md) |
| How are histories read? | [A stream's state is a sum](decisions/heads-are-sums.md), [a cold read in one round trip](decisions/cold-reads-in-one-round.md), [a change feed](decisions/change-feed.md) |
| What happens on many machines? | [Where the time goes](measurements/where-the-time-goes.md), [the largest target](measurements/the-target-on-many-machines.md) |
| Why believe it? | [The simulation](decisions/simulation.md), [the promise check](decisions/promise-check.md), [true limits](decisions/true-limits.md) |
