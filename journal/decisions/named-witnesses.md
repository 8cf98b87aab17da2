# No acknowledgement without a witness, and heartbeats that name the witnesses

**Status:** in use.

**The problem.** A writer that had reached neither the database nor a peer for 200 ms acknowledged without [a witness](witness-outside-the-store.md). If the store then forgot its last writes, records vanished
unreported and their numbers were used again: bugs [7](../bugs/bug-07-silence-of-a-listing-or-a-bucket.md), [25](../bugs/bug-25-lost-end-of-a-wal.md) and [309](../bugs/bug-309-forgotten-write-beside-a-lost-key.md).
A recovery also had to guess the witnesses, and a new node could not guess one that had left the map ([472](../bugs/bug-472-sealed-witnesses-are-not-asked.md)).
The review of `68a9f1c4` pointed out that the proofs of impossibility assume that such a writer must acknowledge. Only a node that is alone must.

**The rules.**

1. A writer whose heartbeats name a peer acknowledges nothing without a witness.
2. A heartbeat names the addresses of its writer's witnesses. A peer counts from the answer to such a heartbeat until one is sent without it. A recovery asks those that the stored heartbeat names.

Each process's memory of who has left the map is then needed only while the cluster's version is 2.

## The options

| Question | Option | Verdict |
|---|---|---|
| Who is alone? | Whoever has no other live node in its map | No. A node that joins as an outage begins could not be named, so nobody could be the witness. |
| | Whoever's last answered heartbeat names nobody | Not enough. The last peer may leave just before an outage, with the heartbeat that says so unanswered. |
| | Whoever's last answered heartbeat, or a later one, names nobody | **Chosen** |
| When does a peer stop counting? | At the answer to the heartbeat that leaves it out | The model finds a loss: that heartbeat is stored, its answer is lost, and the peer is not asked. |
| | When that heartbeat is composed, before its durable prefix is read | **Chosen** |
| Whom does a recovery ask? | Just those that are named | A heartbeat is not flushed, and a crash of the database is just when peers matter. It can bring back older names. |
| | Those, and the ones that the writer would choose now | **Chosen.** They are the same as a rule. |
| What is named? | Epochs | A sealed witness may have left the map, and its address with it. |
| | Addresses | **Chosen.** The writer dials them too, so a witness that has joined again still takes statements. |

## Who else meets the new wait

A wait for a witness used to last 200 ms at most, and can now last as long as an outage.

| User | Now |
|---|---|
| TTLs, `log_lag_seconds`, and whether a node is behind | They count the wait, as they do one for the store. |
| The seal for a stuck WAL, and the store's silence | They do not count it. The first heartbeat after an outage would otherwise get a sound writer sealed. |
| Memory | The WAL's limits count stored batches already. |
| Reads | They go on until an append waits. Their checks of ownership then wait behind it. |
| A peer on a slow link | It had 500 ms for a handshake and a statement, and a writer that never managed that would now never go on. It has 2 s. |

## The cost

- None without a fault, but for a few addresses in each heartbeat.
- In an outage of the database, a writer that reaches none of its witnesses takes no appends. Of two nodes, that is the one that survives the other. Without zones, it is all once the two oldest have died.
- Nodes refuse each other's new connections while their claims on the bucket differ. So a writer also waits if the database restarts, and goes away again before the writer and one of its witnesses have read the same claim.
- Until the cluster's version is 3, no names are stored. A recovery then guesses as 0.3.0 does. At first it asked nobody who had left the map, which [the trial of the upgrade](../measurements/trial-of-the-upgrade-from-0-3-0.md) put back.

## What is left

The forgotten bytes stay lost: the gain is a report, and that no number is used twice. There is none if the witnesses forget the batch too or do not answer the recovery in time, or if the writer was alone and without its database.
`indistinguishable.rs` shows that nothing can tell the last case from no loss. A recovery does not wait for a witness, since that would stop every restart of a whole cluster.

## The tests

[The model](../../crates/owner/src/wal/witnesses/model.rs) runs the writer's real state against a database, two peers and a recovery, in every order: 354,818 states for one batch. Two batches did not end within a minute. `unwitnessed.rs` has the tests of whole nodes, and 100 seeds of random faults among the peers.

The three expected failures had a lone writer, and now have a peer that cannot be told. Three other tests had staged their faults with a write that no witness knew of, beside a peer. Two now use a lone writer, and one creates its stream before the outage.
