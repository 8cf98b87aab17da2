# A witness outside the store

**Status:** in use. [Named witnesses](named-witnesses.md) replaced its choice of peers, and its limit on the wait.

**The problem.** A store that forgets a writer's last objects holds what it would if it had never got them. Heartbeats told of a WAL's length only ten times a second,
so a recovery could serve a short stream and use its numbers again: bugs [7](../bugs/bug-07-silence-of-a-listing-or-a-bucket.md), [25](../bugs/bug-25-lost-end-of-a-wal.md) and [309](../bugs/bug-309-forgotten-write-beside-a-lost-key.md).

**The rule.** A batch is shown or acknowledged only once the database or a peer knows its number. [The commit protocol](../../docs/commit-protocol.md#witnesses) has the steps. No stored format changes.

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
Nodes only get older, so its choice includes all of the writer's that are still live. It also asks [those that have been sealed](../bugs/bug-472-sealed-witnesses-are-not-asked.md). Peers are also told of an idle WAL once the database falls silent, since a crash forgets unflushed heartbeats.

A node that is alone has no peer. Its recovery waits for [one page of a listing](../bugs/bug-476-restart-waits-for-slow-listings.md), if the last heartbeat is older than the 2 s for which keys are chosen ahead. That applies only when every node that answers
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

[Four tests](../../crates/node/tests/backups/indistinguishable.rs) build such pairs of histories on whole nodes. Each asserts that every object in every bucket that answers, and every row of the database, is equal in both:

    cargo test -p freshet-node --test cluster indistinguishable

| Bug | With the acknowledged append | Without it | What the second history is promised |
|---|---|---|---|
| 25 | Both writes are forgotten. | No fault but the kill | A failover within 10 s |
| 309 | One is forgotten, and the other's key is lost. | That unused key is lost. | That any one WAL object may be lost |
| 7 | One is forgotten, and the other's log bucket is silent. | That bucket is silent. | A failover within 10 s after the loss of a zone |
| 310 | Both keys are lost. | Both unused keys are lost. | Nothing. Here the first history decides, and both are stopped. |

The proofs rest on one premise: that a writer which reaches only the store acknowledges appends. That is the promise that appends outlast an outage of the database, for a node that is alone or whose peers have died.
More writes to the store would not help, since the same pair exists with each of those forgotten too. They would only raise the number of faults that it takes.

## Waiting for a witness

[An independent check](../measurements/independent-checks.md) refused those proofs: a writer knows when it has no witness, and could wait, and so could a recovery. That is right. The proofs show a conflict with the promises of availability, and no more.
Three ways to wait were built on `9f828315`, and each ran once against the tests of whole nodes. The second [has since been taken up](named-witnesses.md).

    cargo test -p freshet-node --test cluster -- --skip slow_partition:: --skip pooled_overload:: --skip lasting_overload::

| Attempt | The change | Tests that it broke |
|---|---|---|
| No acknowledgement without a witness | `WitnessState::clearance` ignores `are_all_silent`. | 84 of 1,160, counting five expected failures, of which three are these bugs' own |
| The same, unless the node is alone | It ignores that field unless `witnesses_of` is empty. | 2 of 1,160. All three bugs still show, since their tests have a lone writer. |
| A recovery without a witness waits for the last log bucket | If every testimony's `uptime` is below the age of the writer's heartbeat, `WalReader::until_excused` gives stragglers a day. | 7 of the 216 that match `three_zones`, `log_`, `wal` or `indisting`, counting bug 7's own |

**The first** stops a lone node's appends for a whole outage of the database, though [they are promised to go on](../../docs/promises.md). Many of its failures are of tests that only use such appends to stage another fault. These demand them:

- `without_the_database_an_owner_takes_more_than_its_wal_buffer_holds_but_not_for_ever`
- `only_the_first_append_of_an_outage_waits_for_the_database`
- `writes_with_deadlines_go_on_without_the_database_though_every_put_is_slow`
- `a_node_stays_ready_but_says_so_when_any_kind_of_call_to_the_database_goes_unanswered`

It would not be a whole fix either. A peer forgets in a restart, and a heartbeat is not flushed. Flushed heartbeats, and a recovery that waits for a witness, were not built.

**The second** broke `a_writer_that_reaches_only_the_store_learns_of_its_seal_and_ends_its_tails` and `an_empty_log_does_not_count_if_the_bucket_is_swapped_for_its_reads_and_fences_alone`.
Both only stage their faults with such a write, and could be rewritten. But no node can be sealed without the database, so dead peers stay in the map. If one of two nodes died in an outage, the other would
take no append until its end. No test showed that, and yet it breaks the same promise. If that promise is ever limited to nodes that are alone or reach a chosen peer, this is the change to make.

**The third** keeps a cluster from restarting while one log bucket is down, which is the fault that three buckets are for. Beside bug 7's expected failure, it broke:

- `nodes_that_started_while_a_bucket_was_down_join_again_only_if_it_comes_back_empty`
- `a_writer_waits_for_no_key_of_a_log_bucket_that_has_been_emptied`
- `late_blanks_in_an_emptied_bucket_let_no_sealed_writer_acknowledge`
- `a_key_that_a_bucket_got_late_counts_as_lost_once_an_object_has_said_that_it_was_there`
- `a_bucket_that_loses_its_end_while_another_is_down_stops_the_shards_until_that_is_back`
- `the_audit_finds_acknowledged_batches_in_a_bucket_that_the_recovery_did_not_hear`

A wait of 3 s would outlast the slow bucket in bug 7's test, and leave the bug for a slower one, so it was not built.

## Tests that are strict again

| The rings had loosened | Now |
|---|---|
| The model: a lost key with late blanks had become a demanded counterexample | It is harmless with a witness. The counterexample remains for a WAL without one. |
| The model: an emptied bucket had a window of 1 | A window of 2 runs with one batch, and with two in an ignored test. At `d0cd6e6d` that passed, with 8,218,862 states in 106 s. |
| The simulation lost no key in a log bucket, and repeated no blank in the one that is emptied | It does both. |
| Its audit let any seal in one bucket leave a slot open | Only in a WAL of two objects that was harmed, or whose fencing has taken the 3 s of a silent key |
| A paused writer's answer was not checked | `either_witness_keeps_a_writer_that_wakes_up_from_acknowledging_what_has_gone` demands a failure, unless the new owner has taken the append. |
| The bucket was swapped for a recovery's reads alone | `an_empty_log_does_not_count_if_the_bucket_is_swapped_for_its_reads_and_fences_alone` |
