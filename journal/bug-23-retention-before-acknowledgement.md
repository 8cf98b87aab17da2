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

**What is left.** The acknowledgement does not wait for the renewal, which could be late again. So if the owner dies or hands the shard off within
that one batch, the record ages from its timestamp. Listings and feeds see only what is durable, and go by the timestamp for that batch too.
That is `a_slow_record_is_kept_though_its_owner_dies_right_after_acknowledging_it`, which is expected to fail.

An acknowledgement can also come long after its record became durable: when a failover delays it, the record may be trimmed already. That was found by a tester, and is
`a_record_is_kept_though_a_failover_has_delayed_its_acknowledgement`, also expected to fail. No fix can be complete. An owner may pause for longer than the retention just
before it sends an acknowledgement, or just after, and the new owner cannot tell which. In one case it would have to keep the record, and in the other to trim it.

**Attempts to break it.** A tester found that the fix [renewed what a fork had inherited](bug-89-fork-renewed-inherited-records.md), and the case above.

The simulation's `check_ages` is looser than it was, and had to be: it demanded the trim of a record that was not yet durable. It now allows only the time until a client
first heard of the record, which is the earliest proof of durability that the clients have. A record that nobody has heard of passes once, at its first read.
