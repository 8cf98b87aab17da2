# Bug 23: a retention trimmed a record before it was acknowledged

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** A stream had a retention of 5 s, and the store was away for 6 s while an append waited. The append was acknowledged, and the next
read lacked it. A TTL of 5 s likewise expired its stream under the waiting append.

**Cause.** Both counted from the record's timestamp, which is given before the record is durable.

**Fix.** No trim takes a record that is not acknowledged, and no TTL runs out while a write waits. When a write becomes durable, `due_renewals` checks
that both still last for their whole length. If not, the owner logs a `Touch`, or a new entry, `Retain`, which moves the records to a later cohort.
So later owners keep them too.

**Test.** `a_retention_and_a_ttl_count_from_the_acknowledgement_under_any_owner`. The simulation demanded that a record be gone a retention and a
sixteenth after its timestamp, which was this bug. It now counts from when a client first heard of the record, if that is later.

**Cost.** WAL objects have version 7, and version 6 is still read. A busy stream logs about one more entry in each sixteenth of its retention, or one for
each batch if the store takes longer than that. Each durable write looks its stream up once more.

**When the owner fails or hands off.** The acknowledgement does not wait for the renewal, which could be late again. So the renewal could be lost with the owner, or come too late for a handoff.
Now a handoff waits for it, and so does a checkpoint of the write. A recovery makes up for it: the last heartbeat says until when each batch was not durable, and
[`LateWrites`](../crates/node/src/late_writes.rs) renews those batches' writes from then. Renewing them from the recovery instead would keep quick writes for too long.
The tests are `a_slow_record_is_kept_though_its_owner_dies_right_after_acknowledging_it` and the two named `a_slow_write_lasts_its_time_and_no_longer…`.

That costs WAL version 8, in which every write to a stream with a retention names it, and a list in the heartbeat. On a slow store, a checkpoint or a handoff waits for one more batch.

**What is left.** The recovery's time is early by up to one heartbeat, 0.1 s, which the sixteenth covers for a retention or TTL of 2 s or more. It is earlier if the owner was cut from the database too.
A rebuild, a backup and a replay shard by shard have no heartbeat, and renew nothing. Listings and feeds see only what is durable, and go by the timestamp until the renewal is.

A tester showed it: with the database away, an append waited 6 s for the store, its owner was killed, and a retention of 8 s ended 2.5 s after the acknowledgement.
`a_slow_record_is_kept_though_its_owner_dies_with_no_heartbeat_to_tell_of_it` is expected to fail. A fix seems possible on S3, where the WAL object's `Last-Modified`
tells to a second when it became durable. It has not been tried.

An acknowledgement can also come long after its record became durable: when a failover delays it, the record may be trimmed already. That was found by a tester, and is
`a_record_is_kept_though_a_failover_has_delayed_its_acknowledgement`, which is expected to fail. No fix is possible while the retry is acknowledged. In one history the owner acknowledges a write and dies, and in another it dies
just before. The WAL and the heartbeats are the same. Once the retention has passed, a read must not get the record in the first. In the second, the producer's retry is acknowledged later still, and a read after that must.
That does not rule out answering the retry with an unknown outcome, which has not been tried.

**Attempts to break it.** A tester found that the fix [renewed what a fork had inherited](bug-89-fork-renewed-inherited-records.md), and the case above.

The simulation's `check_ages` is looser than it was, and had to be: it demanded the trim of a record that was not yet durable. It now allows only the time until a client
first heard of the record, which is the earliest proof of durability that the clients have. A record that nobody has heard of passes once, at its first read.
