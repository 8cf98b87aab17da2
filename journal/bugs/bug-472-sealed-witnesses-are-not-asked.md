# Bug 472: a recovery does not ask witnesses that have been sealed

**Found by** an independent test of [the WAL's witnesses](../decisions/witness-outside-the-store.md), on real processes, in two runs of two.

**How it shows.** Three writers lose the database. One acknowledges appends on its peers' word and freezes, and the store forgets those writes. A standby seals all three, serves the stream without the records, and uses their numbers again.

**The cause.** A recovery asks only live nodes. A sealed process still remembers, but is skipped, and is the youngest once it has joined again.

**The fix.** A witness is a process, and not an epoch.

- A process listens for as long as it runs, and testifies between its epochs and under any later one.
- A recovery asks by address. In each zone it asks the two oldest live nodes, and up to eight older ones that have been sealed.
- A sealed witness may have been recovered already, and so have left the map. Each process remembers who has left, and asks those that did so after the writer's last heartbeat, or up to 10 s before it.

**The cost.** A failover waits up to 150 ms, beside its first reads, if an older node has been sealed lately and does not answer. No format changes.

**What is left** belongs to [bug 25](bug-25-lost-end-of-a-wal.md): a witness that cannot be reached in time, or that had left the map before the recovering process started. To keep former members in the map would cover the second, but changes its format.
A witness that comes back later cannot stop the shards, since the map forgets a WAL after its audit.

[Heartbeats now name the witnesses](../decisions/named-witnesses.md), which closes the second case, and replaces the memory of who has left.

**The tests** are `a_peer_that_has_been_sealed_too_still_tells_of_forgotten_writes` and `a_peer_whose_epoch_has_been_recovered_still_tells_of_forgotten_writes`.
The finder's script now ends in a report, and serves every record if nothing is forgotten.
