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

## The rule for a failover

Expiry is never early, and possibly late after a failover. [`renew_replayed`](../../crates/core/src/stream/replay.rs) renews every write that a recovery, a rebuild or a backup reads from a WAL,
from 10 s after the reading. The write's call has ended by then, so no acknowledgement can be later.

The earlier promise was "neither early nor late". It needed the writer to tell when each batch became durable, in receipts and heartbeats, and to hold batches back when it could not. That took four fixes,
which the last section describes, caused bugs [211](bug-211-records-outlast-their-retention.md) and [214](bug-214-held-writes-on-a-slow-store.md), and still left two expected failures. All of it is deleted.

| For a TTL | Outcome |
|---|---|
| A `Touch` that lies 10 s ahead | Not built. A stream's timestamps never precede its last touch, so its next records would lie ahead too. |
| A new time in the stream's head | Not built. It costs a format, and 8 bytes for every resident stream. |
| The write's client counts as a reader that was cut off | Chosen. The next owner already waits 10 s for those, from when it adopts the shard. |

The choice showed that `restore --prefix` took a stream with a fixed expiry for alive if it was marked as tailed. It now asks that only of a TTL.

**Gains.** A failover no longer lists receipts, and its checkpoint overlaps the fences again. No batch waits for a second receipt.
**Cost.** The writes of a dead node's last checkpoint interval last longer by their age at the recovery, and 10 s. After a long outage that age is the outage.
**What is left.** A write that is already in a checkpoint is not renewed. If its answer is lost, and a retry is answered later, it counts from the first answer.
That is as promised, since a retention counts from when its record became durable. A retry can come at any time, so no rule keeps a record for every retry and also ends its retention.

**Tests.** `a_record_is_kept_however_late_in_a_failover_its_acknowledgement_is_delayed`, `a_recoverys_renewal_puts_no_later_records_timestamp_ahead`, and those that call `assert_is_renewed`, which bounds the expiry on both sides.
The simulation lets a retention count from 10 s after the last committed replay, and the promise check from 10 s after the failover.

## What was tried before

The code and most of the tests that this section names are gone. A handoff and a checkpoint still wait for the owner's renewals.

**When the owner fails or hands off.** The acknowledgement does not wait for the renewal, which could be late again. So the renewal could be lost with the owner, or come too late for a handoff.
Now a handoff waits for it, and so does a checkpoint of the write. A recovery makes up for it: the last heartbeat says until when each batch was not durable, and
`LateWrites` renews those batches' writes from then. Renewing them from the recovery instead would keep quick writes for too long.
The tests are `a_slow_record_is_kept_though_its_owner_dies_right_after_acknowledging_it` and the two named `a_slow_write_lasts_its_time_and_no_longer…`.

That costs WAL version 8, in which every write to a stream with a retention names it, and a list in the heartbeat. On a slow store, a checkpoint or a handoff waits for one more batch.

**Without a heartbeat.** A trial showed that this was not enough. With the database away, an append waited 6 s for the store, its owner was killed, and a retention of 8 s ended 2.5 s after the acknowledgement.
A rebuild, a backup and a replay shard by shard had no heartbeat either.

Now each WAL receipt says what a heartbeat does. It is written after its batch has landed and before the acknowledgement, and all four readers take the last one. The object's `Last-Modified` would have been
coarser than a short retention's sixteenth, by a clock that may be wrong, and a directory has none. The tests are `a_slow_record_is_kept_though_its_owner_dies_with_no_heartbeat_to_tell_of_it` and
`a_slow_write_lasts_its_time_and_no_longer_after_a_rebuild_or_in_a_backup`.

**A failover that delays the acknowledgement** was found by a trial too: the record was trimmed before its retry was answered. A batch beyond the last receipt was never acknowledged, and only its recovery makes it durable.
So its writes count from when the recovery's fences are in: `a_record_is_kept_though_a_failover_has_delayed_its_acknowledgement`. At first only a retention waited for those, and a trial got a 404
right after an acknowledgement, with a TTL of 3 s and fences that took 5 s: `a_stream_with_a_ttl_is_kept_though_a_failover_has_delayed_an_acknowledgement`.

These two cost about 20 bytes in each receipt, and a listing and a GET beside a recovery's first reads, for which it waits up to 1 s. If the WAL ends with an unacknowledged write, as a busy node's mostly does, the checkpoint follows the fences
and no longer overlaps them, so the failover takes up to one more round trip to the store. If the writer was alive and acknowledged a batch during its recovery, that one lasts longer by as long as the fences took ([bug 211](bug-211-records-outlast-their-retention.md)).

**Listings and feeds** see only what is durable, so a slow write seems expired to them until its renewal is. But they only inspect such a stream, and the owner knows better:
`a_slow_write_is_listed_though_its_renewal_is_not_durable_yet`.

**A slow receipt** has the time at which it was first sent. With the database away too, and the owner dead before its renewal, the write counted from then. So it did after a slow read-back or look for the claim.
Now a batch with such writes is held back if the newest stored receipt or heartbeat was made over 1 s ago. The writer cuts another batch, empty if need be, and acknowledges once that one's receipt or a heartbeat is in.
It keeps eight slots within its reach free for that. `a_record_is_kept_though_its_receipt_was_slow_and_no_heartbeat_tells_of_it` failed before.

That test held up all later WAL objects, and demanded an acknowledgement. Now there must be none then, which is `a_write_whose_receipt_was_slow_is_not_acknowledged_while_nothing_can_tell_of_that`.
In the first test, later PUTs take 50 ms instead, so that the renewal still dies with the owner.

It costs two more round trips for that batch and those behind it, and only while neither heartbeats nor receipts get through within 1 s. On a very slow store that is [too long](bug-214-held-writes-on-a-slow-store.md). No format has changed.

**What is left.** A failover can come between the moment at which a write is durable and its acknowledgement. The owner may die just after its receipt, or the new owner be slow to serve after the recovery's fences.
If that takes longer than the retention or TTL, there are three choices, and each breaks a promise:

| Choice | What it breaks |
|---|---|
| Acknowledge, with the record gone. This is what happens. | A read after an acknowledgement returns the record. |
| Renew the record, as when its call is sent again | No read gets a record once its retention and a sixteenth have passed since it became durable. A tail may have had it then, and the new owner cannot tell. A read may also have trimmed it before the call comes. |
| Answer `unknown` | Appends in flight come through a failover. A producer would repeat this one for ever. |

So no fix keeps all three, and `a_record_is_kept_though_its_owner_died_between_its_receipt_and_its_acknowledgement` is expected to fail.

A batch waits for one newer receipt only. If that is slow too, the write counts from when it was sent:
`a_record_is_kept_though_two_receipts_in_a_row_were_slow_and_no_heartbeat_tells_of_it` is expected to fail. The store holds the same whether a receipt's answer was quick or slow.
So a writer could only wait for a quick one, and would then acknowledge nothing on a slow store without the database, which
`writes_with_deadlines_go_on_without_the_database_though_every_receipt_is_slow` forbids.

A rebuild and a backup have no heartbeats, so they count from a slow receipt of a writer whose heartbeats were answered, if it died before its renewal. A recovery does without the receipts if their listing takes over 1 s.

**Attempts to break it.** A trial found that the fix [renewed what a fork had inherited](bug-89-fork-renewed-inherited-records.md), and the case above.

The simulation's `check_ages` is looser than it was, and had to be: it demanded the trim of a record that was not yet durable. It now allows only the time until a client
first heard of the record, which is the earliest proof of durability that the clients have. A record that nobody has heard of passes once, at its first read.
