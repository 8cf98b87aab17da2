# A trial of one writer, restarts and upgrades

An independent tester recorded what clients sent and got back from three real nodes under faults, and checked the record against [the promises](../../docs/promises.md).
No append was lost, repeated or reordered. **One TTL ended under its client,** which [has since been fixed](../decisions/passing-on-awaited-nodes.md).

The build was a release of `afd8a101`, but for two runs on a slightly earlier development build. Eight cores were shared at a load average of 30 to 125, so **times are only indicative.** The scripts are not in this repository.

## The promises

P1 to P5, timestamps, what `refused` and `unknown` mean, conditional appends, the order in a batch, forks, trims, listings, the feed, webhooks, live responses, TTLs under their clients, and that no node crashes or is sealed without cause.
For backups: records, settings, producers and offsets survive each restore, an erasure is not undone, and no erased byte outlasts a purge or a prune.

The checker noticed 43 of 44 forgeries of a record. The other was of the waits of healthy streams, which that record broke already. Its rule for TTLs found nine deleted streams on 0.3.0.

## What was run

Ten runs had 62 episodes of faults, and 406,000 recorded acknowledgements over HTTP/1.1. An HTTP/2 client checked its own deliveries. Beside those, `bench steady` sent 300 to 3,000 appends a second, and read back 2.2 million records.
The victim was the only or the largest writer, unless a row says otherwise. A wait counts from the last kill, or from the return of the nodes, the store or the database.

| Faults | The longest wait of a stream, s |
|---|---|
| A kill, a SIGTERM, or a kill of the node that recovers | 1.8 |
| A pause, or a cut from peers, the store, the database or all three | 2.9 |
| A standby is paused or cut off | 1.5 |
| An outage of the database with a kill, a pause or a handoff; an outage of the store; throttled, torn and repeated PUTs with a kill | 3.1 |
| A surge to 25,000 a second, with a kill in it and one at its end | 3.3 |
| A restart of all, also without the writer for 20 s, or beside a frozen one | 4.1 |
| Three restarts of all, each within the last one's recovery | 5.5 |
| From 0.3.0: up, back, up and finalised, with kills while the releases were mixed | 2.3 |
| A kill while the database takes 0.6 s | 6.7 |
| A kill while a sixteenth of the store's keys take up to 15 s | 13.2 |
| A cut from a store that takes 1 s | 12.2, 13.5, 14.5 and **34.8**. With three writers 13.1, and on 0.3.0 22.0. |

Two chains of 15 steps in all mixed erasures, purges, prunes, a rebuild and both kinds of restore, with 58 kills of those commands, and nodes that were frozen in a recovery and woke after a purge.
They compared 8,277 streams and 15,666 offsets, and searched 1,855 objects for dead records. Another took backups and `--as` copies with 0.3.0, upgraded, and then erased, purged, pruned and restored. None found harm.

The 30 scripts for the losses and wrong answers from the review of `68a9f1c4` showed no harm, with [the earlier mends](rerunning-the-reproducers.md#after-the-review-of-68a9f1c4). Bug 535's also needs `--min-writers 2`.
In one of its four runs, the relay was not ready within 30 s, since it could not read the tenants' settings. The script's slow proxy may be the cause, but that was not shown.

Two rules were changed to follow the changelog: a long-poll ends after 12 s, and a producer begins a new epoch after a restore by prefix. The chains now demand that its old epoch is refused.

## A newcomer ends TTLs

A reader's node was paused while another was killed and started again. Shards moved to the new process, and 4 s later the reader's stream was gone.

To repeat it, give 20 streams a TTL of 5 s and a client each at node C, and freeze C. Eight seconds later, replace A and B gently with new nodes. All 20 streams are deleted within 13 s. If A and B stay, all outlast the 38 s of the freeze.

[`RelayWatch`](../../crates/control/src/relay_watch.rs) keeps the awaited nodes in its process's memory, and learns them from the map, which forgets a node soon after its seal. So a process that starts later awaits nobody.
The map could keep the address of a node that may still run for `SEALED_RELAY_AWAITED_FOR`.

## Other findings

- **The failover of 34.8 s** is a case of [a known issue](../../docs/known-issues.md#a-failover-waits-for-a-slow-store), but its replay took 22.6 s where the others took 2 to 3.
  Perhaps [`ReadPace`](../../crates/storage/src/store/retrying/read_pace.rs) took the latency for a lack of bandwidth, and fell to two reads at once. That is a guess from reading.
- **If the only writer freezes while the database is down, both standbys take themselves for cut off.** A second later they fail `/ready` and end all tails, until the database is back.
- **The rule that healthy streams wait at most 2 s failed in eight of the ten runs.** Mostly the store or the database was down or slow. Other waits, of up to 8.1 s, were on the shared HTTP/2 connections in restarts, surges and double faults, and one of 4.5 s came with a standby's cut from the database. They were not traced.

## Not tried

More than three nodes in the recorded runs, and so the wait for two thirds after a restart. Log buckets, TLS, nodes near their CPU's limit, a cut of a single link, and a node that stays away for over 20 s.
The removal of writers some minutes after a surge. Data of 0.1.0 and 0.2.0, and an erasure after an accepted loss. Any change after `afd8a101`.
