# Damaged runs

**Status:** in use.

**The problem.** One flipped bit failed every compaction that included its run. The failed runs were set aside
for a minute, and the next attempt took in all that had come since, and failed again. So the shard gained runs
for ever, and nothing that was deleted left the bucket.

**Working around it.** A failed compaction reads each input alone, to find which are damaged, and compacts the
stretches between those. A tombstone cannot cross a damaged run, since it must go on hiding that run's rows.
But it can be *consulted*: a stream that a newer sound run deletes is dropped from the older ones. Trims are not
consulted, since the damaged run may hold a fork's anchor. A block of records now fails only a compaction
that keeps some of it, so deleting its streams cures the shard. A damaged stream object is left where it is.

**Accepting the loss** is a compaction of all runs that skips what it cannot read, a block at a time.

- *Lost records* become an extent that says so. A flag in the head, with every hole then counting as lost, was
  the alternative; it would also have hidden holes that are bugs from `verify`.
- *A lost row* may have been any name's in its range. The table's filter says which, if the index survives.
- *A stream whose length is unknown* skips 2^40 numbers. Closing it instead would have told its readers that it
  had ended cleanly.
- *A fork's source* may be lost whole, or lose the fork's anchor, in another shard than the fork's. Nothing then marks
  the fork, which first gave 500 for ever. Its reader is now told that whatever the source cannot lend is lost. A bug
  that dropped an anchor would look the same to a client, so the simulation fails on any such answer.
- *A deleted source* skips no numbers, so with its last write lost it ended before its fork's anchor, and the fork gave
  500 again. A source is now at least as long as its anchors say.
- *Heads in memory* were the trap. One that was loaded before the damage knows more than the salvaged runs, and
  its next append would land inside the skipped numbers, or belong to a stream that no run creates. So the
  owner first hands the shard to itself, which drops every head, and salvages in the new epoch.
- *That was not enough.* We assumed that a row which the salvage loses cannot be loaded in its epoch. But the damage
  may come between the load and the salvage, and an acknowledged append then became unreadable. So the salvage's epoch
  is now read-only, and a second handoff ends it. Refusing changes only until the commit would not do, since a reader
  loads heads too. Relays hold the changes, as in any handoff, so a short salvage costs clients only time.
  Abandoning a salvage that loses a row of a written stream would keep the shard writable. We did not build it: it must
  also cover every head in memory at the commit, and could start over without end.

[The operator's guide](../../docs/recovering.md#damaged-runs) says what cannot be known. The tests are
`cargo test -p freshet-node --test cluster damage`.

**On a real node,** in one run of a development build on a shared machine: 20,000 streams of 4 KB, one bit flipped
in a block of records, `--reclaim-within 60s`, and a trickle of appends. The worst shard had 5 to 9 tables when
sampled over five minutes. Within 45 s of the deletion of all those streams, `runs/` fell from 75 MB to under 1.

## Objects that the store will not give

**The problem.** An archived object answers 403 for ever. That was retried like an outage, so nothing was reported, and a
salvage never ended and kept its shard read-only. Even with a 404, all 64 streams that had been created *after* the object
refused appends, since every lookup waited for every run.

| How to tell it from an outage | |
|---|---|
| By the error's code, such as `InvalidObjectState` | Each store has its own, and a policy on one key says `AccessDenied`, as bad credentials do. |
| By time: any object that has failed for a minute | An outage of that length would cost a salvage sound data. |
| By a control, for any error | A part of the store that answers 500 for a while would pass for lost objects. |
| **By a control, for denials only** | After each denial, a GET of the first claim must be answered, eight times in a row. |

Only the last was built. Nothing is remembered, so healing needs no mechanism. Any other failure stays an outage, but has
deadlines: after 10 s the heartbeat names the key and the error, and after a minute a background read gives up, which ends
a salvage with nothing lost. A node runs six at a time, so 16 shards in one such object take over three minutes. At first
four of them still waited after four minutes, behind the retries of the others, so salvages now go first.

- *Lookups* still ask all runs at once, but take the answers newest first, and stop at the stream's creation.
- That leaves fetches that nobody waits for. Their failures would stay in the cache, for a reader that comes after the
  object is back. The cache now polls what it hands out, and read-ahead lost the task that it had for the same reason.
- *Reads report damage too.* Only compaction did, and it may not come to an old run for days. Retrying the shard at once after
  such a report would loop, since a compaction does not read a stream object and so clears the report. So failing reads put
  the retry off.
- *New names stay refused.* Creating one would be right unless the lost run has it, and then it would hide acknowledged
  records and reuse their numbers. A copy of each filter in another object would narrow that, at a PUT for each table.

With 64 streams in such an object and 64 created after it, on a development build: all 64 later streams take appends, and
the 16 salvages end within 5 s with 403 and 3 s with 404.

**Left.** A damaged index costs its whole table, although the directory blocks may be sound: their checksums are
in the index, and nothing unchecked is served. A salvage reads stream objects one stream at a time, and how
long that takes on a large shard was not measured. Expiry, retention and a TTL's touches are still logged in the
read-only epoch, since they hand out no sequence numbers. If such a stream is lost whole in that same salvage, their
row belongs to no stream, which `verify` would report.
