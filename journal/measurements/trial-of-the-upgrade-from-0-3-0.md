# A trial of the upgrade from 0.3.0, and of the witnesses' new rule

**The question.** The fixes after the review of `68a9f1c4` changed offsets, heartbeats and what an acknowledgement waits for. Do [the promises](../../docs/promises.md) hold while 0.3.0's own executable runs beside them, and after the upgrade is finalised?
The tester wrote none of those fixes.

## What was checked

Clients recorded each request and answer on three real nodes, with PostgreSQL and the stand-in store. Then all nodes were killed, and everything was read back.

| Promise | Rule for the record |
|---|---|
| P1 | Each acknowledged record is in the replay, at its number. |
| P2 | The replay has no gap, and each read, tail and feed agrees with it. |
| P3 | A read has all that was acknowledged before it began. A tail gets a record within 2 s. |
| P4 | No two acknowledgements overlap, and epochs never fall. A handoff takes at most 10 s. |
| P5 | No record is stored twice, and none that a reader has seen goes away. |
| Outcomes | What was `refused` is not stored. What was `unknown` comes before any later change. |
| Claims, conditions, settings, trims, forks and deletions | One order of a name's requests explains all of their answers. |
| Offsets | A stream takes each offset that it has given, and none of its name's earlier streams. |
| TTLs and retentions | Nothing ends early. |

Revocations, snapshots, copies and damaged objects were not tried.

## The runs

The nodes were development builds of `4757bbf6`. Each run had a load of 1,000 appends a second beside the recording clients.

| Run | Faults and steps | Recorded acknowledgements | Lost or wrong |
|---|---|---|---|
| Upgrade: kills and a pause while mixed, a step back, finalising with a kill, then a pause, a full restart and an outage | 15 | 53,353 | 0 |
| Upgrade: cuts, killed recoverers and a full restart while mixed, a step back, finalising beside a paused node | 14 | 51,829 | 0 |
| Outages of the database as a node joins, leaves, dies, pauses or loses its peers | 7 | 50,837 | 0 |
| Such outages between the steps of an upgrade | 10 | 55,903 | 0 |
| The first upgrade again, with more CPU | 15 | 55,811 | 0 |
| One release: a kill, a pause, each cut, a SIGTERM, a full restart and an outage | 8 | 47,015 | 0 |

Two more runs had 17 outages each on one to three nodes, one of them with mixed releases. Two rolled forwards, back and forwards with changing log buckets, and compared over 1,500 streams with a model. Nothing was lost or wrong.
A run of double faults has no verdict, since its script failed.
The second of those also went back by a backup. The first one's script lacked the restore's new `--original`, and was refused.

## Findings

- **A loss, found by reading.** At version 2, a recovery did not ask a witness that had left the map. A write that the store forgot then read as an empty stream, where 0.3.0 reported it.
  A cluster may stay at that version for as long as it wants a way back, so the memory of former members has returned. `a_peer_whose_epoch_has_been_recovered_still_tells_of_forgotten_writes` now runs in both versions, and fails without it.
- **The rule's cost shows.** When one of two nodes died just before an outage, the survivor took appends for 0 of 24 streams. A survivor of 0.3.0 took them for 8. All were back 1.1 s after the outage.
- **Streams were away for 15 s in two outages.** The guess was that writers had found no witness. The maps show that just the moving shards waited, which is [bug 339](../bugs/bug-339-move-during-a-database-outage.md).
- **A wrong alarm.** After finalising, 45 of 914 names had no order that explained their answers. The checker still took a stream's offsets to have one tag. With one tag for each place, all have an order, and it still notices its 13 forgeries.
- **TTLs ended up to 60 s late** around pauses, cuts and outages. The checker's limit was that of 0.3.0, and the promise is now 5 minutes.
- **The first four runs missed the 2 s, and the 10 s too,** with tails of up to 10.3 s and streams away for up to 17.5 s. Compilers shared their cores, and each node waited for a core about twice as long as it ran. So they prove nothing about time.
  In the last two, nodes waited less than they ran. No tail was late, and no recorded handoff took over 2.8 s. During one pause, appends to healthy streams took up to 2.5 s, and the cause was not found.

## Replaced tests

| Commit | Verdict |
|---|---|
| `98cc8d71` | Right. The old tests of bugs 7, 25 and 309 asked the impossible of a lone writer. All three new ones fail if a writer with peers goes on unwitnessed. Two wait only 240 ms for an answer, and `an_append_waits_for_a_witness_and_no_longer` covers longer waits. The test of a pause now covers only a lone writer, since no other has a patience. |
| `d4367ed5` | Right, and as strict. It fails if a recovery does not dial again. |
| `c4e4b4da` | Right, and as strict, by reading. With the copy left, there was no loss to report. |

`208978dc`, which runs the tests in lanes, drops none and changes no limit, seed or workload. With stand-ins for its commands, a failure of any one step failed the run, in lanes and without.
Tests of real clusters now have fewer cores, and the commands' lane shares its own with the builds.
