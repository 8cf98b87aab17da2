# A witness outside the store

**The problem.** A store that forgets a writer's last objects holds what it would if it had never got them. Heartbeats told of a WAL's length only ten times a second,
so a recovery could serve a short stream and use its numbers again: bugs [7](bug-07-silence-of-a-listing-or-a-bucket.md), [25](bug-25-lost-end-of-a-wal.md) and [309](bug-309-forgotten-write-beside-a-lost-key.md).

**The rule.** A batch is shown or acknowledged only once the database or a peer knows its number. [The commit protocol](../docs/commit-protocol.md#witnesses) has the steps. No stored format changes.

## What the model decided

| Design | The model's verdict |
|---|---|
| Tell the witness once both copies are stored | Any three lost keys, forgotten writes or ignored conditions are reported or harmless, with late blanks and silent keys. So are any two in three buckets. |
| Tell it beside the PUTs, to save its round trip | A plain kill looks like damage. |
| Tell it after the first copy, beside the second | A kill and one lost object stop the shards. |
| A witness that takes statements after the seal | A paused writer wakes, is answered, and acknowledges a batch that its recovery has missed. |

The last row is why a heartbeat now answers whether its epoch is unsealed. PostgreSQL reads that after the heartbeat's commit, in the same message. A lock on the epoch's row would have
made heartbeats wait for flushed commits, and a query of the command log would have been a second round trip, at intervals of up to 100 ms in a large cluster.

## Peers

A recovery cannot tell a writer that was killed from one that was first cut from the database. So it always asks, and the peers must be few: the two oldest of each zone.
Nodes only get older, so its choice includes all of the writer's that are still live. It also asks [those that have been sealed](bug-472-sealed-witnesses-are-not-asked.md). Peers are also told of an idle WAL once the database falls silent, since a crash forgets unflushed heartbeats.

A node that is alone has no peer. Its recovery waits for [one page of a listing](bug-476-restart-waits-for-slow-listings.md), if the last heartbeat is older than the 2 s for which keys are chosen ahead. That applies only when every node that answers
has started since, and a start needs listings anyway.

## The cost

- Each append waits one round trip to the database more, and up to two if a heartbeat or their read is under way.
- A busy writer sends a heartbeat for each batch: 50 a second by default, in place of 10.
- The first append of an outage of the database waits 50 ms and a peer's answer, or 200 ms on a node that is alone. Later ones wait for a peer's round trip.
- A recovery opens up to two connections for each zone, beside its first reads. A silent peer holds it up for 150 ms, or 500 ms while that peer still heartbeats.
- A batch that is stored as its writer is sealed is no longer acknowledged by that writer. Its relay looks for it in the WAL.

## What stays impossible

A batch has no witness if the database and all chosen peers were silent for 200 ms, or if those that answered have since crashed or cannot be reached. Take two histories in which the writer reaches only the store.
In one it dies before it gets an append. In the other it acknowledges the append, as it must, and dies, and the store forgets whatever it was sent for it. All that survives is the same in both.
The first must be served within 10 s, so the second cannot be reported.

[Four tests](../crates/node/tests/cluster/indistinguishable.rs) build such pairs of histories on whole nodes. Each asserts that every object in every bucket that answers, and every row of the database, is equal in both:

    cargo test -p freshet-node --test cluster indistinguishable

| Bug | With the acknowledged append | Without it | What the second history is promised |
|---|---|---|---|
| 25 | Both writes are forgotten. | No fault but the kill | A failover within 10 s |
| 309 | One is forgotten, and the other's key is lost. | That unused key is lost. | That any one WAL object may be lost |
| 7 | One is forgotten, and the other's log bucket is silent. | That bucket is silent. | A failover within 10 s after the loss of a zone |
| 310 | Both keys are lost. | Both unused keys are lost. | Nothing. Here the first history decides, and both are stopped. |

The proofs rest on one premise: that a writer which reaches only the store acknowledges appends. That is the promise that appends outlast an outage of the database, for a node that is alone or whose peers have died.
More writes to the store would not help, since the same pair exists with each of those forgotten too. They would only raise the number of faults that it takes.

## Tests that are strict again

| The rings had loosened | Now |
|---|---|
| The model: a lost key with late blanks had become a demanded counterexample | It is harmless with a witness. The counterexample remains for a WAL without one. |
| The model: an emptied bucket had a window of 1 | A window of 2 runs with one batch, and with two in an ignored test. At `d0cd6e6d` that passed, with 8,218,862 states in 106 s. |
| The simulation lost no key in a log bucket, and repeated no blank in the one that is emptied | It does both. |
| Its audit let any seal in one bucket leave a slot open | Only in a WAL of two objects that was harmed, or whose fencing has taken the 3 s of a silent key |
| A paused writer's answer was not checked | `either_witness_keeps_a_writer_that_wakes_up_from_acknowledging_what_has_gone` demands a failure, unless the new owner has taken the append. |
| The bucket was swapped for a recovery's reads alone | `an_empty_log_does_not_count_if_the_bucket_is_swapped_for_its_reads_and_fences_alone` |
