# Bugs

One entry for each: how it showed, its cause, the fix, its cost, and the test that shows it. [The known issues](../../docs/known-issues.md) list those that are open.

## Stores and load

- [Unsettled fault tests](unsettled-fault-tests.md): the traces of the tests that were narrowed, replaced or lost with the rings.
- [Listings kept their turns](listings-kept-their-turns.md): the turns for cached blocks end when a listing first waits for the store.
- [Bug 253](bug-253-a-proxys-404.md): a proxy's plain 404 passed for an absent object, and made every node exit. So did its notice with an `ETag`.
- [Bug 251](bug-251-console-understated-the-cost.md): the console's cost counted only the WALs' PUTs.
- [Bug 241](bug-241-purge-on-a-bucket-with-versions.md): a purge was confirmed although the bucket kept old versions.
- [Bug 254](bug-254-partial-answers.md): one failed key made a node repeat a whole bulk delete, and other answers that providers document.
- [Bug 231](bug-231-saved-offsets.md): an offset names its stream, so a later stream of the name refuses it.
- [Bug 248](bug-248-ignored-inputs.md): the server refuses the parts of a request that it would not carry out.
- [Pacing that never ended](pacing-that-never-ended.md): calls that only kept their order held up all others, and one task sent them all. Uploads that waited for memory stalled their own connection.
- [Starved uploads](starved-uploads.md): a busy node read large bodies too slowly, and blamed their clients with 408.
- [Timers that disagree](timers-that-disagree.md): of eight suspected contradictions, three were mended in whole or in part, and the rest are explained.
- [The inventory](inventory.md): a verdict for each failure that the journal, the documents or the tests admit.

## Clocks, ownership and copies

- [Bug 1](bug-01-wrong-clocks.md): a node with a wrong clock deleted streams. Time that only one clock has seen ages nothing.
- [Bug 2](bug-02-stale-reads.md): a former primary, or a restored database, confirmed a replaced owner.
- [Bug 12](bug-12-copies-that-pass-for-the-original.md): copies of the database and of the bucket passed for the original.
- [Bug 13](bug-13-fences-without-conditions.md): a failover trusted fences in a store that had begun to overwrite.
- [Bug 14](bug-14-checkpoint-in-swapped-bucket.md): a checkpoint in a swapped bucket was committed.
- [Bug 23](bug-23-retention-before-acknowledgement.md): a retention trimmed a record before it was acknowledged.
- [Bug 26](bug-26-appends-to-a-swapped-bucket.md): appends were acknowledged from a swapped bucket, and what the GET after each PUT costs.
- [Bug 27](bug-27-missing-volume-and-adopt-copy.md): an empty cluster on a missing volume, and `adopt-copy` on a restarted original.
- [Bug 238](bug-238-killed-adopt-copy.md): `adopt-copy` records its pairing last, so a killed one can be run again.
- [Bug 252](bug-252-publication.md): tables without a key have a replica identity, so a publication stops nothing.
- [Bug 257](bug-257-libpqs-rules.md): URLs, variables and certificates follow libpq's rules.
- [Bug 89](bug-89-fork-renewed-inherited-records.md): a fork's first append renewed the retention of what it had inherited.
- [Bug 100](bug-100-mixed-releases.md): a node of this release crippled a running cluster of the last.
- [Bug 103](bug-103-clock-jump-seals-nodes.md): a jump of the database's clock had healthy nodes sealed.
- [Bug 113](bug-113-false-report-of-a-lost-wal.md): a recovery that was overtaken logged the deleted WAL as lost.

## The WAL and its recovery

- [Bug 7](bug-07-long-gaps.md): a long gap in a WAL passed for its end. In a ring, lost objects show as missing keys.
- [Bug 25](bug-25-lost-end-of-a-wal.md): the loss of a WAL's end went unnoticed. Two objects hold each batch, and a writer with peers acknowledges none without a witness.
- [Bug 54](bug-54-failover-after-an-outage.md): a recovery commits the dead node's uncommitted checkpoints instead of replaying their batches.
- [Bug 73](bug-73-last-log-bucket.md): a WAL's end is fixed only after the last bucket has had a second to answer.
- [Bug 15](bug-15-emptied-log-buckets.md): a node looks for its cookies before it adopts, and a recovery reads emptied buckets too.
- [Bug 57](bug-57-start-without-a-log-bucket.md): a node joins without the bucket that is down.
- [Bug 55](bug-55-cut-off-writer.md): a notice in the bucket ends a sealed writer's epoch and its tails.
- [Bug 56](bug-56-shards-that-stayed-away.md): several stuck WALs, a busy node's, a hung adoption and one failing slot no longer keep shards away.
- [Bug 67](bug-67-quarantine-and-false-damage.md): a hung recovery is taken over after 5 s, and a sealed node reports no damage. A chance quarantine still lasts 30 s (open).
- [Bug 80](bug-80-copied-progress-reports.md): `adopt-copy` deletes the progress reports, which can be newer than a copy's WALs.
- [Bug 93](bug-93-tools-over-a-reported-gap.md): a gap is reported in the bucket too, so that backups and rebuilds stop at it.
- [Bug 81](bug-81-failover-in-a-flood.md): a failover is slow while appends fill the store's bandwidth (open).
- [Bug 189](bug-189-recovery-on-a-narrow-store.md): a recovery read a long WAL many times from a narrow store.
- [Bugs 154 and 159](bug-154-commands-on-a-swapped-bucket.md): a rebuild, a backup and a prune believed a swapped bucket, and now confirm their requests by a landmark.
- [Bug 151](bug-151-compaction-missed-its-own-deletion.md): a compaction took the uploads that it had deleted itself for missing.
- [Bug 152](bug-152-confirmations-swamped-a-store.md): while receipts and read-backs queue, batches are cut further apart, and hedges wait.
- [Bug 221](bug-221-stuck-confirmations-went-unseen.md): so they are while some of those are stuck, and the others are prompt.

## Backups, restores and rebuilds

- [Bug 5](bug-05-stale-roots.md): markers are read until no shard has been handed over meanwhile. Receipts, WALs, runs and the database show that one is lost. Without the database, a backup misses the loss of all that a node wrote (open).
- [Bug 6](bug-06-shared-log-folder.md): each life of a cluster has its own folder in the log buckets.
- [Bug 16](bug-16-slow-prune.md): a prune deletes only what the cluster has dropped, so its DELETEs may land at any time.
- [Bug 17](bug-17-reused-object-keys.md): two histories of one cluster share no object keys.
- [Bug 202](bug-202-verify-skipped-wals.md): `verify` also reads the WALs that nobody has recovered yet.
- [Bug 203](bug-203-uploads-of-a-killed-backup.md): a prune deletes what a killed backup was writing to a directory.
- [Bug 204](bug-204-replayed-note.md): a note's signatures hold only in the stream that they were made for.
- [Bug 206](bug-206-late-end-of-an-overwrite.md): an overwrite ends only the note that it has read, and closes it before it deletes it.
- [Bug 219](bug-219-public-secret.md): only an admin restores streams, so notes have no signatures any more.
- [Bug 232](bug-232-prefix-took-the-neighbours.md): an erasure or an overwrite refuses a prefix that ends inside a segment.
- [Bug 237](bug-237-readers-fork.md): a fork needs the right to fork its source.
- [Bug 239](bug-239-readable-by-all.md): data and backups in a directory are for their user alone.
- [Bug 244](bug-244-prune-on-a-full-disk.md): a directory of backups has a ballast, so that a prune can write its note.
- [Bug 245](bug-245-restarts-starved-an-erasure.md): a repair and a purge report each shard as it finishes.
- [Bug 270](bug-270-killed-restore-and-an-erasure.md): an erasure missed what a killed restore had just written.
- [Bug 271](bug-271-late-erasure-hides-newer-streams.md): a repeated erasure kept newer streams out of a restore.
- [Bug 272](bug-272-copy-that-lacked-keys.md): `adopt-copy` ended a WAL without a report at keys that the copy had missed.
- [Bug 273](bug-273-offsets-after-a-whole-restore.md): a restored cluster accepted offsets from after its backup. It now begins an era.
- [Bug 274](bug-274-deleted-erasure-log.md): the erasure log could be deleted, and a restore then brought back what was erased.
- [Bug 275](bug-275-first-keys-without-a-witness.md): the loss of every key of a WAL was silent just after a first adoption.
- [Bug 277](bug-277-one-copy-after-a-slow-spell.md): batches had one copy for seconds after a slow spell.
- [Bug 290](bug-290-late-first-record.md): a late first record created its stream after an erasure, and how a prefix is fenced.
- [Bug 227](bug-227-note-with-another-key.md): an untrusted record of a note ends no restore, and hides none.
- [Bug 228](bug-228-verify-missed-the-secret.md): `backup verify` reads the secret too.
- [Bug 220](bug-220-hang-after-the-note.md): an overwrite releases its hold before it ends its note.
- [Bug 225](bug-225-second-run-undid-an-erasure.md): erasures are logged as keyed hashes, and no restore undoes them.
- [Bug 207](bug-207-wals-left-by-a-move.md): no purge is confirmed beside the WALs of a moved or restored cluster's original.
- [Bug 208](bug-208-positions-in-a-copied-folder.md): a copied `freshet-data/` begins a life of its own, and salts guard against snapshots.
- [Bug 279](bug-279-feed-after-an-undone-deletion.md): a running feed dropped the new records of a stream whose deletion a rollback had undone.
- [Bug 18](bug-18-unchecked-second-copy.md): a copy is mended only in the parts that were checked in the original.
- [Bug 19](bug-19-prefix-restore.md): `restore --prefix` applies what was due, and checks before it deletes.
- [Bug 20](bug-20-orphaned-forks.md): a backup tells a fork whose reference is lost from one that is too new.
- [Bug 218](bug-218-young-fork-taken-for-an-orphan.md): a backup takes three rounds to know an orphan from a fork that came and went.
- [Bug 24](bug-24-overlapping-rebuilds.md): rebuilds are ordered by their claims.
- [Bug 217](bug-217-rebuild-forgot-log-buckets.md): markers name the log buckets that are not cleared yet, so that a purge after a rebuild finds them.
- [Bug 226](bug-226-repair-hid-damage.md): the repair of fork references and a purge report the damage that they meet.
- [Bug 102](bug-102-rebuild-recorded-its-address.md): a rebuild records no address of the database, so nodes may reach it another way.
- [Bug 65](bug-65-commands-never-gave-up.md): one-off commands exit after a minute of nothing but failures.
- [Bug 74](bug-74-restore-gaps-and-reruns.md): a restore skips lost numbers, and leaves a note until it has ended.
- [Bug 92](bug-92-second-overwrite.md): each `--overwrite` has an ID, so that its second run keeps what the first has restored. It also keeps a stream that was created again meanwhile.
- [Bug 122](bug-122-late-overwrite.md): an overwrite replaces only the stream that it has looked up.
- [Bug 133](bug-133-stale-fork-stopped-an-overwrite.md): a refused overwrite has the stream's fork references checked.
- [Bug 134](bug-134-overwrite-without-a-copy.md) and [bug 142](bug-142-tenants-created-again.md): an overwrite deletes and creates in one op, and first probes for what would be rejected.
- [Bug 143](bug-143-locked-statement.md): a command gives up on a statement that waits for a lock.
- [Bug 140](bug-140-prune-during-an-overwrite.md): an overwrite holds its backup against prunes, or else keeps a local copy of the stream that it replaces.
- [Bug 158](bug-158-hold-during-a-prune.md): a held backup is found although a prune has taken it off the list.
- [Bug 155](bug-155-suspended-overwrite.md): a run writes its note only if that is as it has read it.
- [Bug 170](bug-170-forged-note.md): the records of a restore's note are signed.
- [Bug 161](bug-161-earlier-releases-restore.md): a copy that began at another record is not taken for restored.
- [Bug 141](bug-141-streams-named-like-a-note.md): a stream is not taken for a restore's note by its name alone.
- [Bug 124](bug-124-overwrite-with-another-token.md): that also holds if the runs' tokens have different rights.
- [Bug 94](bug-94-backup-clocks.md): a fast clock expires nothing in a restore or a prune. In directories, the uptime is the second clock.
- [Bug 95](bug-95-short-backup-entry.md): a backup's entry that ends early is damaged, and not absent.
- [Bug 104](bug-104-overwrite-left-lost-records.md): a new `--overwrite` also replaces a stream that only looks as it was restored.

## Links and memory

- [Bug 28: a link closed when it was full](bug-28-full-links.md)
- [Bug 29: listings of forks were charged to no pool](bug-29-listings-of-forks.md)
- [Bug 34: a compaction could hold gigabytes of one stream](bug-34-compaction-memory.md)
- [Bug 60: a vanished relay kept a small owner from serving reads](bug-60-vanished-relay.md)
- [Bug 63: a link that died silently delayed its tails](bug-63-silent-link.md)
- [Bug 111](bug-111-one-way-link.md): an owner tells a relay that it hears nothing, so a link that works only one way is given up.
- [Bug 67: a cut-off node blamed overload, and `--peer-ca` was read only once](bug-67-cut-off-refusals-and-peer-ca.md)
- [Bug 75: the heads of much-forked streams were charged to no pool](bug-75-much-forked-heads.md)
- [Bug 79: a message that a link was still receiving was charged to no pool](bug-79-messages-being-received.md). Fast links have a reserve, which slow ones cannot hold.
- [Bug 112](bug-112-long-call-closed-its-link.md): an owner reports the progress of a long call, so that the relay keeps the link, and new tails take another.
- [Bug 115](bug-115-change-ran-after-its-answer.md): a change has a deadline in its owner's own time, so it cannot run after its answer.
- [Bug 210](bug-210-cut-off-relay-answered-late.md): a change has a lease of 7 s, so that a node that is cut off answers in time for a retry. A large change's lease begins with its last bytes.
- [Bug 291](bug-291-blanks-rationed-a-new-writer.md): a new writer cut one batch a second while it made its keys.
- [Bug 292](bug-292-request-that-crossed-a-goaway.md): the Rust client gave `unknown` for a request that crossed a `GOAWAY`.
- [Bug 260](bug-260-waiting-clients.md): a long queue keeps its producers' order, and producers are paused in turn if it is lost.
- [Bug 255](bug-255-keep-alive-closed-unannounced.md): a node with memory to spare closed keep-alive connections unannounced.
- [Bug 256](bug-256-buffered-live-reads.md): live reads delivered nothing through a default nginx or Express.

## Tokens and subscriptions

- [Bug 30: a batch that waited outlived its token, and kept others out](bug-30-waiting-batches.md)
- [Bug 37: a webhook could run an admin command](bug-37-loopback-webhooks.md)
- [Bug 76: a token that could only append had others' records destroyed](bug-76-expiry-needs-a-right.md)
- [Bug 96](bug-96-late-erasure.md): a prefix is erased by its streams' IDs, so a late copy of the request erases no newer stream.
- [Bug 97](bug-97-late-creations.md): a creation names its name's last deletion, so a late copy brings no deleted stream back.
- [Bug 108](bug-108-late-leave.md): a `leave` is fenced by the generation at which its worker joined.
- [Bug 114](bug-114-late-commits.md): a late join or commit took streams from a busy worker.
- [Bug 109](bug-109-rm-hid-a-doubt.md): `freshet rm` reports a deletion that is done or in doubt, whatever else has failed.
- [Bug 77: a late `tenant resume` undid a suspension](bug-77-late-settings.md)
- [Bug 123](bug-123-order-in-doubt.md): an order that the database did not answer is in doubt.
- [Bug 32: each repeated PUT started another dispatcher](bug-32-many-dispatchers.md)
- [Bug 33: subscriptions were outside admission](bug-33-subscriptions-outside-admission.md)
- [Bug 35: silent connections failed the probes, and kept new nodes out](bug-35-silent-connections.md)
- [Bug 36: three ways past a revocation or a refusal](bug-36-past-a-revocation.md)
- [Bug 58: a subscription on a standby that was cut off sent no wakes](bug-58-cut-off-dispatcher.md)
- [Bug 86: a claim hid records from a subscription](bug-86-claim-hid-records.md)
- [Bug 184](bug-184-odd-subjects.md): some subjects could not be suspended or revoked.
- [Bugs 185 and 186](bug-185-restored-subscriptions.md): a restored subscription is paused until its `PUT` is repeated.
- [Bug 188](bug-188-unclaimed-wake.md): a pull-wake that nobody claims is sent again.
- [Bug 21: a restored cluster accepted a later position of the original](bug-21-positions-after-a-restore.md)
- [Bug 31: a forged feed position aborted a node](bug-31-forged-positions.md)
- [Bug 234](bug-234-retired-keys-subscription.md): a retired key's subscription went on telling its webhook.
- [Bug 235](bug-235-slow-clock-and-tokens.md): a node with a slow clock accepted expired tokens.
- [Bug 236](bug-236-revocations-without-the-flag.md): a node without `--tenants` served a suspended subject.
- [Bug 240](bug-240-plaintext-by-default.md): tokens and peer links were unencrypted by default.

## Reads, tails and feeds; salvage and purges

- [Bug 8](bug-08-resume-reuses-numbers.md): after the accepted loss of a WAL, every stream of its shards skips the numbers that may have been given out.
- [Bug 9](bug-09-salvage-and-retention.md): a salvage repairs cohorts and last uses, always towards keeping.
- [Bug 66](bug-66-salvage-holds-sound-streams.md): a salvage ends within seconds of an object that keeps failing, and frees a deleted source without references.
- [Bug 101](bug-101-wakes-after-a-lost-state.md): a dispatcher reads its feed again when its subscription's state has gone back.
- [Bug 78](bug-78-own-streams-after-a-salvage.md): the readers of the cluster's own streams step over lost records.
- [Bug 3: a batch tail opened its streams late](bug-03-batch-tail-opens-late.md): every stream is subscribed to at once, and only the reading of records takes turns.
- [Bug 83: a tail with `last` skipped records when it reconnected](bug-83-last-resolved-again.md): every such start is told before any record, or counted as of the tail's beginning.
- [Bug 90: a tail with `last` ended with `trimmed`](bug-90-last-and-a-trim.md): a trim of records that were there before the tail only moves its start.
- [Bug 4: a long-poll skipped a record](bug-04-long-poll-skips-a-record.md): a live read keeps one tail while it waits for memory.
- [Bug 10: a batch's read overtook its changes](bug-10-batch-read-out-of-order.md): a read of a stream that the batch changes is ordered as a change is.
- [Bug 11: a purge confirmed records that were still there](bug-11-purge-confirms-too-much.md): it settles fork references, sweeps retired log buckets, and a directory syncs its deletions.
- [Bug 105](bug-105-deleted-fork-in-a-chain.md): the reference of a deleted fork is narrowed to what its own forks inherit.
- [Bug 107](bug-107-erasure-misses-an-orphan.md), partly open: lost fork references are added again after an accepted loss, and erasures wait for that.
- [Bug 181](bug-181-forks-behind-a-kept-one.md): an erasure goes on past the forks that its token may not delete.
- [Bug 156](bug-156-fork-without-a-lineage.md): that repair goes on past a fork that has lost its creation.
- [Bug 157](bug-157-shared-stand-in.md): an erasure takes only its own descendants from a stand-in.
- [Bug 162](bug-162-upgrade-without-a-snapshot.md): an upgrade begins that repair even if the map has no snapshot.
- [Bug 147](bug-147-fork-past-a-gone-source.md): a fork whose source is gone keeps what it reads from further ancestors.
- [Bug 132](bug-132-narrowed-for-a-lost-deletion.md): a reference is widened again when its fork's deletion has been lost.
- [Bug 125](bug-125-gap-report-swept-early.md): a gap report stays until the skip of its resume is in the bucket.
- [Bug 126](bug-126-salvage-raised-a-fence.md): a salvage that lost a stream's creation told its producers that it had been deleted.
- [Bug 64: purges hung, and a WAL stayed in a log bucket](bug-64-purges-hang.md): an idle owner commits its floor, a deleted bucket counts as swept, and log buckets are swept often.
- [Bug 67: a tail outlived `expires_at`](bug-67-tail-outlives-expiry.md): a quiet tail reads again when that time has come.
- [Bug 27: a tailed stream expired behind a broken link](bug-27-tailed-stream-behind-a-broken-link.md): the grace of readers lasts for as long as a live node cannot reach the owner. A stalled client behind a proxy can still lose its stream.
- [Bug 48: a burst of small values got 413](bug-48-burst-of-small-values.md): a body may hold 1,048,576 records, which is the most that the npm producer sends.
- [Bug 22: a feed gave expired records](bug-22-feed-gives-expired-records.md): a feed that is catching up has the streams inspected that seem to have something due.
- [Bug 91: on a small node, a feed stalled on an expired stream with a large record](bug-91-feed-starved-its-own-inspections.md)
- [Bug 59: abandoned commits ended a group](bug-59-group-dead-after-abandoned-commits.md): a snapshot is written by a task of its own, and a long stream is folded.

## Clients

- [Bug 38: Python after `fork()`](bug-38-python-after-fork.md)
- [Bug 39: `flush()` succeeded for a record that had failed](bug-39-flush-hid-failures.md)
- [Bug 40: Commands went to another cluster](bug-40-calls-went-to-another-cluster.md)
- [Bug 41: nginx sent a DELETE again](bug-41-nginx-resent-a-delete.md)
- [Bug 42: A proxy's answer passed for a node's](bug-42-proxys-answers.md)
- [Bug 43: A stored record was reported as not stored](bug-43-doubt-ended-by-a-refusal.md)
- [Bug 44: Python dropped queued records at exit](bug-44-python-at-exit.md)
- [Bug 45: `freshet feed` committed unread lines, and `export` replaced a file](bug-45-feed-pipe-and-export.md)
- [Bug 120: a deletion that was sent again below the client removed a later stream](bug-120-resent-deletions.md)
- [Bug 118: one silent node took a healthy worker's lease](bug-118-silent-renewal.md)
- [Bug 119: a worker that had once outlasted its lease could not leave](bug-119-leave-after-a-lapse.md)
- [Bug 127: `freshet rm` exited with 6 after it had deleted streams](bug-127-rm-exit-code.md)
- [Bug 131: a feed ended on `deleted` for a stream that existed](bug-131-feed-ended-on-an-earlier-stream.md)
- [Bug 121: a reload lost a tool's result, and the chat failed from then on](bug-121-lost-tool-result.md)
- [Bug 233](bug-233-producer-left-a-hole.md): a producer went on behind a record that had failed.
- [Bug 242](bug-242-forgotten-deletions.md): the clients only logged `deletions_forgotten`.
- [Bug 246](bug-246-work-committed-early.md): `work()` committed what a loader still held.
- [Bug 247](bug-247-typescript-changed-values.md): TypeScript rounded 64-bit numbers, and stored half an emoji as U+FFFD.
- [Bug 249](bug-249-frozen-tab.md): a frozen tab reported a finished answer as failed.
- [Bug 259](bug-259-serverless-and-http1.md): the clients failed in serverless runtimes, and behind a proxy without HTTP/2.
- [Bug 264](bug-264-silent-connections.md), not confirmed: the lab's tailers waited for 300 s after a loss of power.
- [Bug 128: a Python worker that had left its loop kept its streams](bug-128-kept-worker.md)
- [Bug 160: a tail's `last` was counted wrongly across a step of the time](bug-160-as-of-across-a-step.md)
- [Bug 169: a deletion overtook a tail's last records over a tail link](bug-169-deletion-over-a-tail-link.md)
- [Bug 150: a reader that had left kept its stream from expiring](bug-150-leaked-subscriber.md)
- [Bug 145: `freshet read --last` hung if a trim removed its records](bug-145-replay-after-a-trim.md)
- [Bug 130: a live read from a time to come gave earlier records](bug-130-since-in-the-future.md)
- [Bug 144: a fork of a deleted source failed with `exists`](bug-144-fork-of-a-deleted-source.md)
- [Bug 46: A producer's retry brought back an erased stream](bug-46-retry-undid-an-erasure.md)
- [Bug 47: A chat lost turns, and a feed repeated a reused name](bug-47-chat-history-and-feed-repeats.md)
- [Bug 49: Clients stayed with a node that was cut off](bug-49-clients-stayed-with-a-cut-node.md)
- [Bug 50: The Rust client locked itself out of a node](bug-50-rust-client-locked-out.md)
- [Bug 51: One valid record stalled Python's readers](bug-51-python-stalled-on-a-record.md)
- [Bug 52: The npm recipe resent for ever, and one bad token ended a client](bug-52-endless-409-and-bad-token.md)
- [Bug 82: a deletion succeeded while its request could still run](bug-82-late-deletion.md)
- [Bug 84: a change that raised never came again](bug-84-filter-outlived-a-share.md)
- [Bug 85: `freshet feed` gave up streams whose lines were still in its pipe](bug-85-share-left-with-a-full-pipe.md)
- [Bug 87: a chat resumed the wrong turn](bug-87-resumed-the-wrong-turn.md)
- [Bug 88: a name that was used again ended a tail of many streams](bug-88-tail-crashed-on-a-reused-name.md)
- [Bug 98: a reload dropped the first half of an answer](bug-98-resumed-continuation.md)
- [Bug 99: workers with slow readers never got through a backlog](bug-99-slow-readers-evicted-each-other.md)
- [Bug 163](bug-163-event-source-forgot-its-time.md): an `EventSource` keeps its `since` when it reconnects.
- [Bug 164](bug-164-worker-of-a-closed-client.md): an asyncio worker stops when its client is closed.
- [Bug 165](bug-165-feed-stopped-at-a-skip.md): feeds reported damage at skipped numbers.
- [Bug 166](bug-166-repeated-tool-call-ids.md): a reload mixed up tool calls that had the same ID.
- [Bug 171](bug-171-sequence-outlived-its-stream.md): `appendAll` undid an erasure, or went on in a later stream.
- [Bug 194](bug-194-empty-queue-created-a-stream.md): a failed `appendAll` created its deleted stream again.
- [Bug 172](bug-172-parts-before-the-start.md): a reload dropped the parts that came before an answer's `start`.
- [Bug 173](bug-173-batch-overtook-a-doubt.md): a Rust batch stored one stream's appends out of order.
- [Bug 174](bug-174-closing-from-another-thread.md): another thread can close a Python client or worker.
- [Bug 193](bug-193-waiting-in-a-callback.md): a call that waited in a callback deadlocked the Python client.
- [Bug 195](bug-195-reserved-key.md): one valid JSON record turned its neighbours into bytes.
- [Bug 196](bug-196-empty-token.md): a token function that gave nothing for a moment ended tails and producers.
- [Bug 199](bug-199-slow-follower.md): a slow follower of a feed got no position for minutes.
- [Bug 200](bug-200-one-record-fails-its-call.md): one refused record failed the other streams of its call.
- [Bug 201](bug-201-subscription-starved-its-feed.md): a subscription whose wakes followed each other never read its feed again.
- [Bug 175](bug-175-result-for-an-earlier-answer.md): a reload lost a tool's result that was given to an earlier answer.
- [Bug 176](bug-176-queue-outlasted-patience.md): calls that waited their turn outlasted their patience.
- [Bug 177](bug-177-input-became-a-string.md): a second resumption turned a failed call's input into a string.
- [Bug 182](bug-182-continuation-hid-later-turns.md): a stale page's continuation hid a chat's later turns.
- [Bug 183](bug-183-trim-of-a-later-stream.md): `freshet trim --keep` could trim a later stream.
- [Bug 178](bug-178-skipped-records-were-trimmed.md): a reader whose `since` lies ahead is told how far its tail has got.
- [Bugs 179 and 180](bug-179-costly-calls.md): calls whose work grew with their stream's waiting producers or forks stalled other tenants.
- [Bug 209](bug-209-tail-starved-by-its-read-ahead.md): on a small node, a batch tail of large records ended without a line on every attempt.
- [Bug 187](bug-187-many-readers-of-small-appends.md): the readers of one stream share a bound on their buffered updates.
- [Bug 190](bug-190-skip-in-doubt.md): a skip that a dead owner had stored was reported as not done.
- [Bug 191](bug-191-grant-changes-the-lineage.md): a grant to the nodes' role no longer makes the database pass for a copy.
- [Bug 192](bug-192-expired-bytes-reclaimed-late.md): an expired stream's bytes outlasted `--reclaim-within`.
- [Bug 197](bug-197-long-append-unreadable.md): one append of a million values could not be read with its numbers.
- [Bug 198](bug-198-plain-reads-of-small-appends.md): plain reads of many small appends aborted a node.
- [Bug 205](bug-205-changed-time-and-retention.md): `changed_ms` is a client's last change, which a retention's trim does not move.
- [Bug 211](bug-211-records-outlast-their-retention.md): records outlast their retention after a recovery, or under a slow clock.
- [Bug 212](bug-212-fork-reads-of-small-appends.md): reads of a fork of small appends took a node past its memory.
- [Bug 213](bug-213-idle-feeds-starve-another.md): idle feeds kept another from catching up.
- [Bug 214](bug-214-held-writes-on-a-slow-store.md): without the database, a very slow store failed writes with deadlines.
- [Bug 250](bug-250-unreadable-heartbeat.md): a heartbeat of an unknown version said that nothing was durable.
- [Bug 215](bug-215-fastest-owner-took-every-wake.md): a busy subscription woke only for one node's streams.
- [Bug 222](bug-222-acknowledged-a-stream-never-seen.md): an offset counts only for a stream that the subscription has seen.
- [Bug 223](bug-223-webhook-pause.md): the pause after a failed webhook stays between 1 and 60 s.
- [Bug 224](bug-224-export-forgot-too-soon.md), partly open: an export remembers a million streams, and not ten seconds.
- [Bug 216](bug-216-conditional-close.md): a close with `Freshet-If-Next` succeeded on a closed stream that ended elsewhere.
- [Throttled at random](throttled-at-random.md), partly open: the log's least rate was too low for the rings.
- [Bugs 167 and 168](bug-167-shards-for-a-node-far-from-the-database.md): a node whose own way to the database is slow, or drops large packets, is given no shards.
- [Bug 148](bug-148-stale-copy-of-an-answer.md): a page's copy of an answer adds tools' results, and takes nothing away.
- [Bug 149](bug-149-closed-worker-went-on.md): `aclose()` ends an asyncio worker's loop. A second loop over one worker raises.
- [Bug 243](bug-243-fork-command-failed-late.md): `create --fork-of` failed after it had forked.
- [Bug 258](bug-258-byte-order-marks.md): files with a byte order mark were refused without the cause.

## Handoffs and load

- [Bug 53](bug-53-scattered-names.md): with real names, a handoff needed a GET for each active stream.
- [Bug 106](bug-106-drains-of-all-nodes.md): the command log decides whether a drain leaves a node with a weight.
- [Bug 110](bug-110-stale-owner.md): `/owner` reads the command log before it answers.
- [Bug 116](bug-116-first-node-of-a-restart.md): no new owners are announced while more nodes await recovery than are fit.
- [Bug 61](bug-61-busy-failover.md), partly open: a failover's backlog delays healthy streams and their tails.
- [Bug 62](bug-62-retry-storms.md), partly open: a lasting overload pauses clients that give up, unless they ignore `Retry-After`.
- [Bug 129](bug-129-slow-database.md), partly open: no failover happened while the database was slow.
- [Bug 138](bug-138-large-packets.md): probes are padded, so that a path which drops large packets fails them.
- [Bug 146](bug-146-unwatched-tail-link.md): a tail link is pinged, and given up when it is silent.
- [Bug 153](bug-153-one-writer-too-many.md): producers' look-ups counted as appends, so a surge added too many writers.
- [Bug 70](bug-70-mass-suite.md), partly open: the simulation fails with 30 nodes, and at peak with three log buckets.
- [Bug 136](bug-136-slow-store.md), partly open: a node that is cut from a slow store is sealed.
- [Bug 229](bug-229-lull-ended-the-probes.md): a busy node's probes of a slow store go on through a lull.
- [Bug 230](bug-230-probes-of-a-slow-store-never-end.md): an idle cluster never stopped probing a slow store.
- [Bug 137](bug-137-no-new-connection.md): a session that cannot reopen its connection to the database borrows another's.
- [Bug 139](bug-139-staggered-restart.md): the first node of a restart shares its shards although it is behind.
- [Bug 71](bug-71-loosened-tests.md), partly open: tests that were loosened after they failed.

## Tests

- [Bug 68](bug-68-balanced-with-pins.md): a writer whose shards are all pinned does not keep a cluster from reporting balance.
- [Bug 69](bug-69-seeds-that-blamed-the-test.md): two of five failing seeds were the test's fault, two showed a group that missed a deletion, and one a slow read of a cold fork.
- [Bug 117](bug-117-age-from-an-earlier-stream.md): the simulation counted a record's age from its copy in an earlier stream.
- [Bug 72](bug-72-flaky-tests.md): tests on a paused clock print a seed, and two rare failures were faults of the node.
- [Bug 135](bug-135-revocation-by-a-slow-clock.md): a revocation left tokens valid if the cluster's time was behind.

## Fixed or found since 0.2.0

- [Bug 7](bug-07-silence-of-a-listing-or-a-bucket.md): a witness covers a slow bucket, and a lone node waits for its listing.
- [Bug 295](bug-295-joined-runs.md): ranks come from one function, and a shard is sorted before it is served.
- [Bug 296](bug-296-offsets-of-no-stream.md): an acknowledgement names its stream, and a forgotten tag fits none.
- [Bug 297](bug-297-appends-returned-numbers.md): every append returns the server's offset.
- [Bug 298](bug-298-tails-resumed-by-number.md): tails resume by offset.
- [Bug 299](bug-299-rebuild-after-a-killed-restore.md): the restore's marker, and not the command, begins the era.
- [Bug 300](bug-300-offsets-after-a-rollback.md): an upgrade from 0.1.0 begins an era, which consumers count as none.
- [Bug 301](bug-301-release-check-in-an-outage.md): an old node's silence counts only while the database answers.
- [Bug 302](bug-302-resume-discards-later-wals.md): runs in a gap's place join the later WALs to what precedes it.
- [Bug 303](bug-303-spared-stream-called-erased.md): an erasure logs the streams that it has spared.
- [Bug 304](bug-304-missing-data.md): the package, the image and the chart create a cluster once, and an empty `freshet-data/` is refused. Open for a bare node on PostgreSQL.
- [Bug 305](bug-305-era-ended-over-damage.md): a shard stays closed until its era can end.
- [Bug 306](bug-306-old-export-began-again.md): an export leaves a file that 0.1.0 refuses.
- [Bug 307](bug-307-batches-with-one-copy.md): every object carries the batch before it, and only two copies make a batch durable.
- [Bug 308](bug-308-no-answer-taken-for-absence.md): surveys wait for every key, and each WAL is audited by itself.
- [Bug 309](bug-309-forgotten-write-beside-a-lost-key.md): a witness has it reported.
- [Bug 310](bug-310-two-lost-unused-keys.md), open: nothing can tell unused keys from lost records, and the status says so.
- [Bug 311](bug-311-ttl-ends-in-an-outage.md): each shard keeps its outages, and a TTL that lapses in one gets a grace.
- [Bug 312](bug-312-nginx-logs-tokens.md): nginx keeps no error log for Freshet, and has a format without queries.
- [Bug 313](bug-313-repeated-put-records-no-key.md): any caller's `PUT` gives a key to a subscription that has none.
- [Bug 314](bug-314-late-upload-outlives-a-purge.md): an upload replaces a blank, which a purge deletes.
- [Bug 315](bug-315-ttl-after-a-slow-repeat.md): a replay renews touches too.
- [Bug 316](bug-316-shortened-retention.md): the owner looks up the records' ages before it decides the change.
- [Bug 317](bug-317-configured-fork-keeps-inherited-records.md): a delta with settings has all cohorts.
- [Bug 318](bug-318-token-to-a-stranger.md): the Rust client checks each new connection to an address from the map.
- [Bug 319](bug-319-token-to-a-successor.md): an address is checked again after a lost connection or a second of silence.
- [Bug 320](bug-320-append-all-undoes-an-erasure.md): `appendAll` looks its name up when it begins, and its appends name that look-up.
- [Bug 321](bug-321-second-tab-erased-a-tool.md): a continuation counts only if it directly follows what its page has checked.
- [Bug 322](bug-322-question-of-a-failed-post.md): the next message brings along those whose requests have failed.
- [Bug 323](bug-323-late-loader-lost-rows.md): the loader keeps tombstones, and asks the cluster about each new ID.
- [Bug 324](bug-324-export-lacked-inherited-records.md): a fork's rows include what it has inherited.
- [Bug 325](bug-325-close-hides-failed-records.md): a failure is unreported until the caller's thread raises it.
- [Bug 326](bug-326-forkserver-child.md): the last flush is also registered when a child begins.
- [Bug 327](bug-327-errors-and-headers-lose-content.md): both are refused.
- [Bug 328](bug-328-stop-in-a-tool-broke-the-chat.md): open calls are ended for the model, and stored as they are.
- [Bug 329](bug-329-words-kept-after-a-stop.md): the answer is what its token stream has taken.
- [Bug 330](bug-330-resume-gave-a-wrong-chat.md): a page resumes its own unread turn.
- [Bug 331](bug-331-stored-hid-a-models-error.md): an `error` chunk is a failure, and comes last.
- [Bug 332](bug-332-page-hung-on-open-tokens.md): the token stream is ended on every path.
- [Bug 333](bug-333-narrow-uplink.md): large calls that have timed out go again one at a time.
- [Bug 334](bug-334-new-append-says-not-found.md): a client tells its producers of its own deletions.
- [Bug 335](bug-335-events-garbled-text.md): a character goes with the record that completes it.
- [Bug 336](bug-336-one-stream-ends-every-follow.md): after the patience, a stream's transient error ends that stream alone.
- [Bug 337](bug-337-silent-token-function.md): the waiters share a failed renewal.
- [Bug 338](bug-338-fork-without-keep-last.md): the header is read.
- [Bug 339](bug-339-move-during-a-database-outage.md): open, with a test that is expected to fail.
- [Bug 340](bug-340-fences-starve-the-command-log.md): a node sets one fence at a time, for up to 32 prefixes, with tenants in turn.
- [Bug 341](bug-341-long-wal-and-slow-listings.md): only a replay's commit waits for listings.
- [Bug 342](bug-342-third-failover-and-slow-listings.md): an adoption is complete once its runs are uploaded.
- [Bug 343](bug-343-hung-session-renewal.md): sessions of S3 Express are renewed early and in the background.
- [Bug 344](bug-344-memory-of-erasures.md): a request for many streams reserves their memory first.
- [Bug 345](bug-345-conflict-taken-for-exists.md): a 409 is retried, and a refused PUT counts as a taken key only after a read.
- [Bug 346](bug-346-skipped-numbers-counted-as-records.md): a number's low 40 bits count the records before it.
- [Bug 347](bug-347-salvage-between-rounds.md): rounds go on while an old fork is a new suspect.
- [Bug 348](bug-348-killed-overwrite-left-empty-forks.md): a stream takes no other client's append until its restore has ended.
- [Bug 349](bug-349-era-of-a-restored-stream.md): a restored stream takes the era of its own shard.
- [Bug 350](bug-350-deep-forks-forgot-offsets.md): a head keeps all of its originals.
- [Bug 351](bug-351-restore-note-after-a-resume.md): a restore's note is read past its lost numbers.
- [Bug 352](bug-352-offset-after-a-final-skip.md): skipped numbers after a restore's last append count as copied.
- [Bug 353](bug-353-stray-files-among-backups.md): only keys of the right form are backups.
- [Bug 354](bug-354-encoded-prefixes.md): a new prefix that would be percent-encoded is refused.
- [Bug 355](bug-355-months-taken-for-minutes.md): a prune refuses a bare `m`.
- [Bug 356](bug-356-denial-taken-for-loss.md): a denied read is a read without an answer, and nothing denied is given up.
- [Bug 357](bug-357-repair-overwrote-fences.md): operators copy only what is missing, a retried replay fences again, and a cut-off writer looks for its seal.
- [Bug 358](bug-358-writer-without-news.md): a writer without news tests conditions, and looks for its seal, before it acknowledges.
- [Bug 359](bug-359-listing-of-short-pages.md): a proof judges each answer by itself, and repeats a listing whose pages cannot overlap.
- [Bug 360](bug-360-restart-kept-a-lost-cookie.md), partly open: a node joins again once a borrowed cookie turns out lost.
- [Bug 361](bug-361-restores-undo-erasures.md): a whole restore reads the original's bucket, and the cluster's own logs never go back.
- [Bug 362](bug-362-old-versions-of-a-wals-end.md): `progress/` is searched too.
- [Bug 363](bug-363-erased-names-in-sqlite.md): each purge vacuums the file and empties its write-ahead file.
- [Bug 364](bug-364-session-token-in-the-log.md): a store's error keeps only its code and its message.
- [Bug 365](bug-365-purge-of-a-large-bucket.md): each page of versions is retried by itself.
- [Bug 366](bug-366-purge-waits-for-repaired-damage.md): each request for a purge has the damage checked again.
- [Bug 367](bug-367-records-after-a-failover-outlast-their-retention.md): a write ends the head start of replayed records, unless they are another producer's.
- [Bug 368](bug-368-ttl-waits-for-the-database.md): each peer tells the owner that it reaches it.
- [Bug 369](bug-369-fractional-expiry.md): `exp` is read as `iat` is.
- [Bug 370, at the server](bug-370-requests-held-in-a-pause.md): a node that wakes from a long pause refuses the changes that it held.
- [Bug 370](bug-370-late-erasure-by-name.md): a name is planned and erased by ID, as a prefix is.
- [Bug 371](bug-371-nextjs-cache.md): `fetch` is asked not to cache, except where that does harm.
- [Bug 372](bug-372-renamed-answer-stored-empty.md): a continued answer is never renamed.
- [Bug 373](bug-373-producer-ignores-conditions.md): every call that changes a stream checks its options.
- [Bug 374](bug-374-resume-ran-a-tool-again.md): a page is given each call once.
- [Bug 375](bug-375-second-event-loop.md): each event loop has its own connections.
- [Bug 376](bug-376-unawaited-append.md): a failed `append` counts as handled, since `flush` reports it.
- [Bug 377](bug-377-gevent.md): a loop's state follows its greenlet.
- [Bug 378](bug-378-logging-deadlock.md): the plain client's loop logs nothing.
- [Bug 379](bug-379-cancelled-read-leaks.md): a request runs to its end, though its caller is cancelled.
- [Bug 380](bug-380-chats-after-a-resume.md): a chat is read across skipped numbers.
- [Bug 381](bug-381-large-results-blocked-the-chat.md): only advanced calls are amended, and a large message goes in pieces.
- [Bug 382](bug-382-inferred-content-type.md): every upload names its type.
- [Bug 383](bug-383-stock-readers-of-events.md): events are small, and a reader that never reconnects gets no regular end.
- [Bug 384](bug-384-empty-token.md): `appendAll` skips empty pieces.
- [Bug 385](bug-385-oversized-append-fails-its-neighbours.md): joined appends that are refused are sent again in halves.
- [Bug 386](bug-386-claim-fences-twice.md): a relay repeats no claim that may have been made.
- [Bug 387](bug-387-first-request-not-retried.md): both are retried within the patience.
- [Bug 388](bug-388-earlier-sdk-repeated-words.md): the peer range begins at the tested version.
- [Bug 389](bug-389-stalled-log-reader.md): a node's log goes through a bounded queue that drops and counts.
- [Bug 390](bug-390-etags-without-quotes.md): an ETag goes in quotes, unless the store has refused the right one in that form.
- [Bug 391](bug-391-ignored-aws-settings.md): a profile's endpoint for S3 counts, and every request names its bucket.
- [Bug 392](bug-392-neighbours-wait-for-a-standby.md): only Freshet's own waits show that the standby is down.
- [Bug 393](bug-393-sealed-for-joining-nodes.md): a node that is still joining accuses no peer, and no peer is blamed for failing to reach it.
- [Bug 394](bug-394-restart-of-eighty-nodes.md): requests queued in the load generator after a restart of all.
- [Bug 395](bug-395-wals-left-in-log-buckets.md): `adopt-copy` refuses a copy that needs a WAL in log buckets.
- [Bug 396](bug-396-new-names-called-erased.md): a restore fails if only the new names have been erased.
- [Bug 397](bug-397-restore-expired-streams-in-use.md): a TTL counts from a whole restore.
- [Bug 398](bug-398-zone-that-stayed-ready.md): nodes that are cut off together, or blamed for a partition, send their clients elsewhere.
- [Bug 399](bug-399-fork-retry-undoes-an-erasure.md): a fork in doubt takes no newer deletion.
- [Bug 400](bug-400-flush-passes-append-all.md): an array is queued at once, and a flush waits for any synchronous iterable.
- [Bug 401](bug-401-reload-erased-approvals.md): decisions are put back before a page's copy is posted.
- [Bug 402](bug-402-removing-one-expiry-removes-the-other.md): a removal names its kind of expiry.
- [Bug 403](bug-403-older-state-exported-twice.md): an export refuses files beyond its state's count.
- [Bug 404](bug-404-tail-drops-its-start.md): a stream without a start gets the tail's, and `on_end` is awaited.
- [Bug 405](bug-405-overwrite-repeated-from-a-newer-backup.md): after a skip, an `--overwrite` takes another backup only with `--at`.
- [Bug 406](bug-406-pgbouncer-mode.md): the manual names PgBouncer's mode.
- [Bug 407](bug-407-oldest-postgresql.md): PostgreSQL 12 is the oldest, and a node says so.
- [Bug 408](bug-408-profile-of-the-backups.md): the backups' profile gives their keys, region and endpoint.
- [Bug 409](bug-409-memory-limit-of-a-service.md): the default `--memory` heeds every control group above the process.
- [Bug 410](bug-410-express-at-an-endpoint.md): at any endpoint of AWS's, a directory bucket is reached in its zone.
- [Bug 411](bug-411-minio-releases.md): the manual names the releases of MinIO whose conditions are incomplete.
- [Bug 412](bug-412-ttl-of-zero.md): the command line refuses a TTL of zero.
- [Bug 413](bug-413-append-on-a-signal.md): an interrupted `freshet append` stores what it has read.
- [Bug 414](bug-414-comment-in-the-store.md): a value of `--store` that ends in a comment is refused.
- [Bug 415](bug-415-coordinator-without-the-store.md): a coordinator that is cut from the store is sealed, with or without shards.
- [Bug 416](bug-416-paused-node-holds-sqlite.md): open, with a test that is expected to fail.
- [Bug 417](bug-417-woken-node-takes-a-revoked-token.md): after a pause, tokens wait until the tenants' settings are confirmed.
- [Bug 418](bug-418-frozen-node-after-a-move.md): a database leaves its bucket only once no shard has an owner.
- [Bug 419](bug-419-slow-key-dropped-from-a-backup.md): gone with the survey's timeout.
- [Bug 420](bug-420-follow-lets-its-stream-expire.md): a follower that is behind keeps using its stream.
- [Bug 421](bug-421-erase-prefix-denies-its-pages.md): a failure after the first page is `unknown`.
- [Bug 422](bug-422-python-exit-drops-late-records.md): the last flush comes after the threads and the other exit handlers.
- [Bug 423](bug-423-first-pass-gets-no-warning.md): every feed notes when it began, as groups did.
- [Bug 424](bug-424-tool-ran-before-its-approval-was-stored.md): the model is called once the message is stored.
- [Bug 425](bug-425-late-store-probes.md): an idle probe of the store looks for a reason every 150 ms.
- [Bug 426](bug-426-node-that-cannot-read-runs.md): a node is sealed once dozens of its reads of runs have failed, while another's are prompt.
- [Bug 427](bug-427-restart-during-the-release-check.md): a node seals only the outdated members that it has watched.
- [Bug 428](bug-428-move-revived-expired-streams.md): only a restore renews TTLs, as of its backup's time.
- [Bug 429](bug-429-last-records-behind-a-410.md): `last=N` steps over skips in memory too; live reads and inherited records are open.
- [Bug 430](bug-430-unfinished-copy-forked-or-served.md): an empty unfinished copy cannot be forked; after a move it is still served (open).
- [Bug 431](bug-431-erasures-in-a-disordered-backup.md): a restore fails if runs that are out of order hide erasures.
- [Bug 432](bug-432-repair-revived-deleted-forks.md): in a repair, a client's tombstone always counts.
- [Bug 433](bug-433-append-passes-a-look-up.md): no value waits for `appendAll`'s look-up.
- [Bug 434](bug-434-receipt-without-an-offset.md): a missing offset becomes one that every node refuses.
- [Bug 435](bug-435-history-hid-a-tools-failure.md): a turn's own outcome wins.
- [Bug 436](bug-436-two-readers-ran-a-tool-twice.md): an answer's readers share the list of given calls.
- [Bug 437](bug-437-resume-ended-a-waiting-call.md): a given call is replayed as waiting, and not run.
- [Bug 438](bug-438-upgrade-revives-expired-streams.md): an outage is void once release 0.2.0 has owned its shard.
- [Bug 439](bug-439-reopened-queue-undoes-an-erasure.md): the fix of bug 334 is undone.
- [Bug 440](bug-440-late-first-use-in-a-child.md): a thread takes the place of a finalizer that comes too late.
- [Bug 441](bug-441-cancelled-reads-pile-up.md): abandoned requests are bounded, and end after a second.
- [Bug 442](bug-442-rebuild-ends-ttls.md): a marker is a sign of life, and every restore judges TTLs as of the last.
- [Bug 443](bug-443-late-first-value.md): an `appendAll` that waits creates its stream first.
- [Bug 444](bug-444-denied-wal-object.md), ruled out: the tools give up on a denied WAL object after a minute.
- [Bug 445](bug-445-patient-appends-on-a-narrow-store.md), open: two copies on a very narrow store outlast a call's deadline.
- [Bug 446](bug-446-abandoned-requests-leak.md): httpx is cancelled only while it sends or receives.
- [Bug 447](bug-447-write-error-drops-answers.md): a write to a closed connection is dropped, so that its answers are still read.
- [Bug 448](bug-448-chat-example-young-node.md): the chat example waits out a young node's 503.
- [Bug 451](bug-451-events-since-garbled-a-character.md): a tail skips early records only until it has given one.
- [Bug 452](bug-452-append-heeded-an-ignored-signal.md): an ignored signal stays ignored.
- [Bug 453](bug-453-append-ran-on-after-a-signal.md): after a signal, `append` reads only what was waiting.
- [Bug 454](bug-454-timeout-killed-append.md): two signals within 500 ms are one.
- [Bug 525](bug-525-hangup-killed-append.md): SIGHUP ends the input of `freshet append`, as SIGTERM does.
- [Bug 459](bug-459-stopped-shard-silenced-subscriptions.md): subscriptions go on without a stopped shard.
- [Bug 460](bug-460-export-renews-a-forks-ttl.md): an export's reads are no use of a stream.
- [Bug 461](bug-461-slow-feed-gave-up.md): any new change renews a feed's patience.
- [Two leads that are no bugs](leads-of-the-clients.md): a webhook's offset behind a trim, and DuckDB on an export's folder.
- [Bug 475](bug-475-chat-pages-reordered-a-question.md): a replay begins before any stored copy of a question that was posted again.
- [Bug 449](bug-449-ttl-ends-while-the-store-throttles.md): a shard is out while its WAL or its loads wait, for whatever reason.
- [Bug 450](bug-450-shortened-retention-destroys-records-early.md): a change of the retention keeps each cohort's beginning.
- [Bugs 456 and 457](bug-456-ttl-ends-while-a-run-is-damaged.md): a shard is out while damage hides its heads.
- [Bug 466](bug-466-woken-node-refuses-tokens.md): a woken node that cannot take tokens is not ready.
- [Bug 470](bug-470-late-sweep-skips-shards.md): every shard is due after a whole period.
- [Bug 474](bug-474-retention-that-an-earlier-release-lengthened.md): a shortening trusts no age from before the upgrade.
- [Bug 458](bug-458-coordinator-with-503s.md): for a coordinator without shards, a 503 is silence.
- [Bug 467](bug-467-poison-for-every-reader.md): open; a batch that crashes every reader is retried for each shard.
- [Bug 464](bug-464-relays-sealed-every-writer.md): a node that has lost every owner and cannot take shards is blamed itself.
- [Bug 463](bug-463-two-copies-draw-one-era.md): a restore reserves its era. Copies that share no store can still meet.
- [Bug 455](bug-455-restore-ends-ttls-in-an-outage.md): every restored or rebuilt cluster begins in an outage.
- [Bug 465](bug-465-partial-copy-forked.md): forks and later offsets wait until a stream is restored.
- [Bug 469](bug-469-idle-bucket-keeps-its-version.md): a rise of the cluster's version is marked at once.
- [Loosened tests](loosened-tests.md): an independent check of 14 rows of the inventory. Five are strict again, six were as strict, and three stay open.
- [Bug 477](bug-477-proxy-held-a-starting-node.md): on a starved machine, the lab's proxy kept a cluster from starting.
- [Bug 462](bug-462-writer-waits-for-an-emptied-buckets-key.md): a write waits for no key of a lost bucket, and appends behind empty batches count as lag.
- [Bug 472](bug-472-sealed-witnesses-are-not-asked.md): a witness is a process, and is asked even after its seal.
- [Bug 473](bug-473-late-heartbeat-undoes-the-witness.md): a heartbeat names the one that it replaces.
- [Bug 476](bug-476-restart-waits-for-slow-listings.md): a restart of all nodes waits for only one page of a listing. That wait has no limit (open).
- [Bug 468](bug-468-lowest-lag-limit.md): the least that a lagging WAL accepts allows for two copies.
- [Bug 457](bug-457-ttl-ends-while-a-run-is-missing.md): a missing run counts as an outage, like a damaged one.
- [Bug 471](bug-471-slow-runs-sealed-writers.md): the first fix of bug 426 sealed healthy writers, and was undone.
- [Bug 495](bug-495-shortened-retention-keeps-inherited-records.md): a cohort's beginning gives a fork's age.
- [Bug 501](bug-501-ttl-ends-between-failed-loads.md): a shard is out from a failed load until its owner can read that head.
- [Bug 503](bug-503-later-ttl-under-a-stalled-reader.md): a live response does not depend on having seen a TTL.
- [Bug 513](bug-513-restore-ends-a-fixed-expiry-early.md): a restore judges a fixed expiry by the earliest clock.
- [Bug 515](bug-515-held-append-undoes-an-erasure.md): after any pause, a node refuses what may create a stream and names no last deletion.
- [Bug 500](bug-500-standbys-without-owner-or-database.md): a node that reaches no owner and no database sends its clients elsewhere.
- [Bug 294](bug-294-slow-keys.md): slow keys get no healthy node sealed, but a failover must wait for them.
- [Bug 491](bug-491-replays-starved-new-tails.md): a batch tail's wait for memory rises in priority.
- [Bug 493](bug-493-replays-stopped-feeds.md): replays do not count against the memory of feeds and webhooks.
- [Bug 514](bug-514-unacknowledged-streams-starve-a-subscription.md): 256 unacknowledged streams kept all others out of a subscription's wakes.
- [Bug 517](bug-517-burst-fills-a-small-disk.md): an append is refused while the accepted ones need the free space.
- [Bug 478](bug-478-init-beside-a-mistyped-store.md): `init` checks a used database's pairing.
- [Bug 479](bug-479-comment-in-a-log-bucket-or-a-sqlite-path.md): a log bucket's URL and a SQLite path may not end in a comment.
- [Bug 480](bug-480-rebuild-forgets-the-grace.md): markers and backups have the shards' outages.
- [Bug 497](bug-497-second-restore-undoes-erasures.md): a restore names the cluster that served last.
- [Bug 498](bug-498-loss-hides-a-restored-copy.md): a restored copy names its original.
- [Bug 512](bug-512-erasures-in-a-damaged-backup.md): a restore fails at a damaged later backup.
- [Bug 516](bug-516-retry-after-a-restore-by-prefix.md): a restore by prefix imports the saved head.
- [Bug 490](bug-490-backup-has-copies-without-links.md): one more round gives a backup the links of young copies.
- [Bug 510](bug-510-moved-original-with-log-buckets.md): a restore takes its original's name from the markers.
- [Bug 486](bug-486-pause-uses-up-a-witness-time.md): a pause no longer uses up the time that a witness has to answer.
- [Bug 487](bug-487-failing-heartbeats-without-a-pause.md): a heartbeat that has failed is followed by a whole interval.
- [Bug 488](bug-488-tags-on-coarse-file-systems.md): where times are coarse, a directory's tag covers a file's first bytes.
- [Bug 481](bug-481-failed-request-dropped-later-turns.md): an edit has an ID, and names what it drops.
- [Bug 482](bug-482-offset-behind-held-bytes.md): an offset within a character is marked.
- [Bug 483](bug-483-shared-crlf.md): a CRLF is one character.
- [Bug 484](bug-484-events-in-another-charset.md): events keep their stream's charset.
- [Bug 485](bug-485-damaged-run-silenced-subscriptions.md): a subscription's feed goes round damaged shards.
- [Bug 489](bug-489-late-question-dropped-later-turns.md): turns are replayed in the order of their posts.
- [Bug 492](bug-492-retention-undid-an-edit.md): an edit needs no place in the history.
- [Bug 494](bug-494-approval-after-the-chat-was-gone.md): an approval needs its stored answer.
- [Bug 496](bug-496-unfinished-copy-restored-as-whole.md): an unfinished copy in a backup is not restored.
- [Bug 502](bug-502-unfinished-copy-denied-numbers.md): numbers wait for a restore, as offsets do.
- [Bug 499](bug-499-resume-and-the-next-owners-deletions.md): erasures wait for a replay's commit, and a bridge stands in for lost references.
- [Bug 511](bug-511-key-commands-undid-each-other.md): key commands take turns.
- [Bug 504](bug-504-late-post-that-nothing-follows.md): a post takes effect as of its posting.
- [Bug 505](bug-505-failed-edit-overwrote-a-later-one.md): a failed edit yields to later turns.
- [Bug 506](bug-506-edit-beside-an-unfinished-answer.md): an answer is dropped with its question.
- [Bug 507](bug-507-denial-revived-an-approval.md): an approval needs its answer's first turn.
- [Bug 508](bug-508-rendered-page-misses-an-answer.md): a resumption compares with the page.
- [Bug 509](bug-509-feed-gives-up-after-repeats.md): ruled out.
- [Bug 518](bug-518-old-node-sealed-new-ones.md): silent runs count only from version 2.
- [Bug 519](bug-519-slow-runs-delay-a-seal.md): the probe before a seal leaves out the runs if the stalled writer is stuck in its WAL too.
- [An upload without a shard](upload-without-a-shard.md): after one slow query, a standby's adoption of a long WAL never ended.
- [Bug 551](bug-551-dead-heartbeats.md): the heartbeats' key has the time, so that no statement passes their dead versions.
- [Bug 558](bug-558-brief-isolation.md): a node that has lost only a few peers is sealed 3 s later, since one lost packet could silence a probe.
- [Bug 520](bug-520-reboot-revives-a-fixed-expiry.md): with bug 533: only a jump that an uptime has seen puts a fixed expiry off.
- [Bug 521](bug-521-stalled-reader-outlasts-its-token.md): a full socket hid a token's end.
- [Bug 524](bug-524-eventsource-and-charsets.md): with bug 534: events of text are always UTF-8.
- [Bug 527](bug-527-backward-pages-from-a-marked-offset.md): a marked offset is a position among bytes, for all its users.
- [Bug 528](bug-528-held-bytes-after-a-trim.md): a trim and an event's ID lost the start of a character.
- [Bug 522](bug-522-create-beside-must-exist.md): a switch whose variable is false is not given.
- [Bug 523](bug-523-deep-forks-through-an-old-node.md): it went with the nodes of 0.2.0.
- [Bug 529](bug-529-tools-before-a-copys-first-start.md): a backup or a rebuild failed before a copy's first start.
- [Bug 526: expired tokens work while every clock is slow](bug-526-tokens-on-one-slow-clock.md)
- [Bugs 530 and 531](bug-530-clients-that-are-kept-away.md): every refusal renews its stream or becomes an outage, and a silent node counts as cut off.
- [Bug 532](bug-532-key-retire-leaves-the-key.md): one function replaces files, through links and with their permissions.
- [Bug 535](bug-535-revoked-token-at-a-cut-off-node.md): tokens are taken under a lease of 2 s, which the settings' shard or any of eight beacons renews.
- [Bug 536](bug-536-stale-page-dropped-turns.md): an edit or a regeneration replaces only what its page has seen.
- [Bug 537](bug-537-outbox-after-a-restore.md): a feed gives records keys that outlast a restore.
- [An undone deletion taken for a rollback](undone-deletion-taken-for-a-rollback.md): a feed looks ahead for the undeletion before it fails.
- [A purge that was ordered twice](purge-ordered-twice.md): from version 3 on, a node that has missed a purge orders no other, which ended the undo of later deletions.
- [Bugs 538 and 539](bug-538-chat-records-of-any-size-and-shape.md): any message may go into pieces, and readers skip records of other shapes.
- [Bug 540](bug-540-reload-ran-a-tool-again.md): a call is given out once, in the tab whose request it answers.

## Fixed or found since 0.4.0

- [Bug 601](bug-601-live-read-aborted-a-full-node.md): a live read aborted an overloaded node.
- [Bug 602](bug-602-late-change-after-a-pause.md): after a pause, abandoned changes reached later streams.
- [Bug 603](bug-603-cancelled-in-an-unread-socket.md): a cancelled first append destroyed a later stream's records.
- [Bug 604](bug-604-late-deletion-of-a-batch.md): a deletion that had waited 15 s deleted a later stream.
- [Bug 605](bug-605-done-but-called-refused.md): an erasure or an undo that was done was called refused.
- [Bug 606](bug-606-fork-had-older-annotations.md): a fork of a busy stream had older metadata and an older snapshot.
- [Bug 607](bug-607-group-missed-erasures-after-a-restore.md): a restored group never heard of the streams that were left out as erased.
- [Bug 608](bug-608-live-view-kept-erased-names.md): a live view kept erased names in the bucket.
- [Bug 609](bug-609-only-keyed-append-called-a-repeat.md): after a failover, a key's only append was called a repeat.
- [Bug 610](bug-610-fork-cut-short-was-a-deletion.md): a fork that was cut short counted as a deletion.
- [Bug 611](bug-611-second-restore-suspended-a-tenant.md): a restore trims the settings that its original has compacted away.
- [Bug 612](bug-612-parking-cancelled-a-retry.md): parking a stream's next change cancelled a retry.
- [Bug 613](bug-613-removed-name-was-used-for-ever.md): no address stands in for a name that has left DNS.
- [Bug 614](bug-614-time-of-change-fell-back.md): `changed_ms` fell back after a trim.
- [Bug 615](bug-615-delete-refused-the-last-deletion.md): `DELETE` refused `Freshet-Last-Deletion`.
- [Bug 616](bug-616-two-stops-put-off-every-ttl.md): a node that leaves passes its wait on by its heartbeat, and not by an outage.
- [Bug 620](bug-620-source-without-forks-was-not-kept.md): a stream whose forks were gone was deleted for good.
- [Bug 621](bug-621-purge-released-later-deletions.md): a purge ended the undo of later deletions.
- [Bug 622](bug-622-clock-jump-ended-the-undo.md): a jump of the clock ended every undo.
- [Bug 623](bug-623-resume-without-a-loss-ended-the-undo.md): a `resume` that lost nothing ended every undo.
- [Bug 624](bug-624-overwrite-could-not-be-undone.md): `restore --overwrite` could not be undone.
- [Bug 625](bug-625-old-relay-after-finalising.md): an old node went on relaying after an upgrade was finalised.
- [Bug 626](bug-626-old-copy-was-not-kept.md): a stream that 0.3.0 had restored was never kept.
- [Bug 627](bug-627-records-began-anew-without-them.md): a feed said that records begin anew, and left them out.
- [Bug 628](bug-628-loader-dropped-an-undone-stream.md): the cookbook's loader discarded an undone stream for good.
- [Bug 629](bug-629-feed-hid-a-second-deletion.md): a feed hid a deletion for ever.
- [Bug 630](bug-630-false-rollback-after-an-undo.md): a feed reported a rollback after an undo.
- [Bug 631](bug-631-overtaken-export-put-a-deletion-back.md): an overtaken export put a withdrawn deletion back.
- [Bug 632](bug-632-webhook-missed-an-undone-stream.md): a webhook missed an undone stream's records.
- [Bug 633](bug-633-undo-woke-for-old-records.md): an undo woke webhooks for records that are older than their subscription.
- [Bug 634](bug-634-undone-records-got-new-keys.md): a restored and then undone stream's records got new keys.
- [Bug 635](bug-635-undo-scrambled-the-latest-streams.md): an undo scrambled the order of the latest streams.
- [Bug 636](bug-636-kept-neighbour-blocked-an-erasure.md): a deleted neighbour blocked an erasure by prefix.
- [Bug 640](bug-640-stopped-run-replaced-the-next-turn.md): a stopped run removed the next turn.
- [Bug 641](bug-641-resumed-graph-joined-too-early.md): a resumed graph joined before its branches.
- [Bug 642](bug-642-stale-run-brought-back-a-deleted-thread.md): a stale run brought back a deleted thread.
- [Bug 643](bug-643-subgraph-expired-under-its-thread.md): a subgraph expired under its thread.
- [Bug 644](bug-644-busy-saver-forgot-who-was-stale.md): a busy saver forgot who was stale.
- [Bug 645](bug-645-repeated-put-killed-the-run.md): a repeated PUT killed the run.
- [Bug 646](bug-646-stale-subgraph-ended-its-successor.md): a stale worker in a subgraph ended its successor.
- [Bug 647](bug-647-time-travel-was-stale-for-good.md): time travel was stale for good.
- [Bug 648](bug-648-long-history-got-400.md): a long thread's history got 400.
- [Bug 649](bug-649-saver-kept-each-subgraph-calls-state.md): the saver kept each subgraph call's state.
- [Bug 650](bug-650-plain-saver-filled-the-loops-threads.md): a plain saver stalled an asyncio application.
- [Bug 651](bug-651-resumed-run-lacked-words.md): a resumed run lacked words.
- [Bug 652](bug-652-finished-run-reported-as-lost.md): a finished run was reported as lost.
- [Bug 653](bug-653-successor-broke-the-ag-ui-protocol.md): a successor broke AG-UI's protocol.
- [Bug 654](bug-654-stopped-regeneration-dropped-a-turn.md): a stopped regeneration removed another device's turn.
- [Bug 655](bug-655-watching-tab-took-over-a-turn.md): a watching tab took over the asker's turn.
- [Bug 656](bug-656-following-page-missed-turns.md): a following page missed turns for good.
- [Bug 657](bug-657-backward-read-from-a-snapshot-ended-early.md): a backward read from `snapshot` ended early.
- [Bug 658](bug-658-one-value-ended-every-watch.md): one valid value ended every `watch` of its prefix.
- [Bug 659](bug-659-watch-fell-ever-further-behind.md): `watch` fell ever further behind in Python and Rust.
- [Bug 660](bug-660-ended-jobs-stopped-later-producers.md): Python jobs that ended early stopped all later producers of their thread.
- [Bug 661](bug-661-retry-stopped-a-worker.md): a retry stopped a worker that commits every tenth change.
- [Bug 662](bug-662-refused-view-hung-a-page.md): one refused view hung a page without TLS.
- [Bug 663](bug-663-key-was-refused-from-the-other-client.md): a keyed append got `key_reused` when the other client repeated it.
- [Bug 664](bug-664-ls-garbled-last-records.md): `ls --include last --json` corrupted binary records.
- [Bug 665](bug-665-metadata-in-latin-1-got-a-misleading-400.md): metadata in Latin-1 got a misleading 400.
- [Bug 666](bug-666-key-on-every-post-stopped-the-clients.md): a browser's `Idempotency-Key` on every POST stopped the clients.
- [Bug 672](bug-672-limit-starved-creates.md): a tenant at its limit could create and delete nothing.
- [Bug 680](bug-680-slow-create-was-refused.md): a small create that took 10 s to send always got 503.
- [Bug 690](bug-690-restart-that-spared-nodes.md): a restart that spared a few nodes overloaded them.
- [Bug 691](bug-691-cut-off-standby-inherits.md): a cut-off standby inherited every shard.
- [Bug 692](bug-692-nearer-standby-wins.md): a nearer standby of the database won every race.
- [Bug 693](bug-693-first-met-a-standby.md): a node that first met a read-only server never started.
- [Bug 694](bug-694-failover-refused-plain-appends.md): a failover refused plain appends to streams with a retention, trims or metadata.
- [Bug 695](bug-695-withheld-index.md): an upgrade beside an open transaction made heartbeats scan their table.
- [Bug 696](bug-696-deploy-left-too-many-writers.md): a rolling deploy left too many writers.
- [Bug 700](bug-700-late-change-over-a-stalled-link.md): abandoned changes crossed a stalled link into later streams.
- [Bug 701](bug-701-late-append-from-the-reorder-buffer.md): an append that waited for its predecessor entered a later stream.
- [Bug 702](bug-702-purge-in-doubt-was-called-not-given.md): a purge in doubt was called not given.
- [Bug 703](bug-703-export-lacked-an-undone-streams-records.md): an export lacked an undone stream's records.
- [Bug 704](bug-704-chat-opened-again-lacked-turns.md): a chat that was opened a second time lacked turns.
- [Bug 705](bug-705-a-browsers-own-resend-was-trusted.md): a refusal of a browser's own resend was trusted.
- [Bug 706](bug-706-retried-create-brought-metadata-back.md): a retried `create` brought erased metadata back.
- [Bugs 707, 709 and 763](bug-707-dropped-provider-key-stayed-trusted.md): an identity provider's dropped, moved and new keys, and its rules for subscriptions.
- [Bug 708](bug-708-usage-stopped-after-its-restore.md): nodes recorded no usage after that stream was restored.
- [Bug 710](bug-710-key-ignored-by-put-and-delete.md): `PUT`, `PATCH` and `DELETE` ignored `Idempotency-Key`.
- [Bug 711](bug-711-stored-commit-called-refused.md): a group's commit that had been stored was called refused.
- [Bug 712](bug-712-gaps-in-the-check-of-late-changes.md): the new check of late changes let five kinds through, and refused three others.
- [Bug 720](bug-720-undelete-said-too-little.md): `undelete` took too much, and said too little.
- [Bug 721](bug-721-purge-waited-for-rare-checkpoints.md): a purge waited for rare checkpoints.
- [Bug 722](bug-722-wrong-boot-expired-streams-for-good.md): a boot with a wrong clock expired streams for good.
- [Bug 723](bug-723-repeated-undo-gives-another-stream.md): an undo that was repeated after a further deletion gave another stream.
- [Bug 730](bug-730-retried-deletion-after-a-later-stream.md): a retried deletion came after the name's later stream.
- [Bug 731](bug-731-export-kept-erased-metadata.md): an export never told of the erasure of a stream with only metadata.
- [Bug 732](bug-732-fenced-receiver-moved-cursors.md): a fenced receiver's answer moved its cursors.
- [Bug 733](bug-733-restore-cut-short-is-a-deletion.md): a fork's restore that was cut short counted as a deletion.
- [Bug 741](bug-741-blocking-graph-hung-the-worker.md): a blocking graph hung its worker.
- [Bug 742](bug-742-job-failed-with-the-run-that-began-it.md): a job failed with the run that began it.
- [Bug 743](bug-743-old-worker-wrote-a-subgraphs-memory.md): a worker of 0.4.0 wrote a subgraph's memory.
- [Bug 744](bug-744-old-subgraph-expired-under-its-history.md): a subgraph of 0.4.0 expired under its history.
- [Bug 745](bug-745-stale-subgraph-wrote-under-the-newer-claim.md): a stale run's subgraph wrote under the newer claim.
- [Bug 746](bug-746-refused-update-took-effect.md): a refused update took effect.
- [Bug 747](bug-747-node-with-a-timeout-could-call-no-graph.md): a LangGraph node with a timeout could call no graph.
- [Bug 750](bug-750-edit-dropped-words-never-shown.md): an edit dropped words that its page had never shown.
- [Bug 751](bug-751-questions-failed-in-a-busy-chat.md): questions failed in a busy chat.
- [Bug 752](bug-752-approval-in-an-earlier-answer-never-ran.md): an approval in an earlier answer never ran its tool.
- [Bug 753](bug-753-clients-waited-at-a-frozen-node.md): the TypeScript and Python clients waited 15 s at a frozen node.
- [Bug 754](bug-754-silent-name-server-stalled-typescript.md): a silent name server stalled the TypeScript client.
- [Bug 755](bug-755-a-frozen-node-that-no-probe-reaches.md): a call waits 15 s at a frozen node that no probe reaches.
- [Bug 756](bug-756-a-resent-configure-is-done-twice.md): a browser's own resend does a `configure` twice.
- [Bug 757](bug-757-replaced-chat-dropped-turns.md): a replaced chat dropped turns that it had never shown.
- [Bug 758](bug-758-remount-during-a-post-lost-the-question.md): a chat that was mounted again during a post lost the question or its answer.
- [Bug 759](bug-759-a-load-reset-an-open-chat.md): a load whose result was not used reset an open chat.
- [Bug 760](bug-760-fork-within-a-skip.md): a fork at a lost record's offset counted lost numbers as records.
- [Bug 761](bug-761-rust-handles-dropped-their-guards.md): the Rust client's handles dropped their guards in silence.
- [Bug 762](bug-762-export-missed-an-expiry.md): an export was late to report an expired stream.
- [Bug 764](bug-764-second-undelete-hid-older-streams.md): a second `undelete` hid the older streams.
- [Bug 766](bug-766-full-wake-got-413.md): a full wake could not be acknowledged.
- [Bug 767](bug-767-done-ignored-in-a-long-answer.md): `{"done": true}` was ignored in a long answer.
- [Bug 768](bug-768-retry-hid-an-undo.md): a retried change no longer told of its undo.
- [Bug 769](bug-769-deleted-groups-snapshot-in-its-successor.md): a deleted group's snapshot landed in its successor.
- [Bug 770](bug-770-evicted-backlog-went-in-circles.md): an evicted backlog made a subscription go round in circles.
- [Bug 771](bug-771-one-large-record-stalled-the-rust-producer.md): one record that was too large stalled the Rust producer.
- [Bug 772](bug-772-restore-blamed-an-earlier-erasure.md): `restore --as` blamed an erasure from before its backup.
- [Bug 773](bug-773-reloaded-asker-got-no-call.md): a reloaded tab got no call that was made while it loaded.
- [Bug 774](bug-774-regeneration-dropped-an-unseen-file.md): a regeneration dropped a file that its page had never shown.
- [Bug 775](bug-775-key-refused-for-its-metadata.md): a keyed append with a small number in its metadata got `key_reused` from the other client.
- [Bug 776](bug-776-second-chat-stranded-a-call.md): a second chat with the same ID stranded a call.
- [Bug 777](bug-777-chat-stops-following.md): a chat stopped following once another had stored its failed question.
- [Bug 778](bug-778-refetching-watcher-posted.md): a watching tab that showed a new load posted the next step.
- [Bug 780](bug-780-view-kept-an-older-undone-stream.md): a live view stayed wrong after an older stream of a name came back.
- [Bug 781](bug-781-head-in-pieces-was-dated-by-its-end.md): a request whose head came in pieces was dated by the last.
- [Bugs 782 to 784](bug-782-what-the-check-of-late-changes-leaves.md): what the check of late changes left.
- [Bug 785](bug-785-erasure-passed-over-kept-streams.md): an erasure succeeded, and left the kept streams that began with its prefix.
- [Bug 786](bug-786-an-old-owner-keeps-no-overwritten-stream.md): an owner of 0.4.0 kept no stream that a restore overwrote.
- [Bug 787](bug-787-overtaken-append-is-refused.md): a patient append that another has overtaken is refused at once.
- [Bug 788](bug-788-recovered-wal-waits-for-the-next-sweep.md): a recovered node's WAL could wait for the next daily sweep.
- [Bug 800](bug-800-fenced-producer-got-unknown.md): a producer that was fenced at a failover got `unknown`.
- [Bug 801](bug-801-pipelined-change-reached-a-later-stream.md): a pipelined change reached a later stream.
- [Bug 802](bug-802-late-append-crossed-an-expiry.md): a late append crossed an expiry into the name's next stream.
- [Bug 803](bug-803-fork-had-a-removed-ttl.md): a fork had its source's newest records and an older TTL.
- [Bug 804](bug-804-stored-close-got-409.md): a close that had been stored got 409 after a failover.
- [Bug 805](bug-805-batchs-reads-out-of-order.md): a batch's later item showed an older state than its read.
- [Bug 806](bug-806-read-of-a-snapshot-got-410.md): a read from `offset=snapshot` got 410 after a compaction.
- [Bugs 807 to 809, and 850](bug-807-gaps-in-the-check-of-fresh-changes.md): gaps in the check of fresh changes.
- [Bug 810](bug-810-deletions-ended-undos-without-a-word.md): a fifth deletion, and the overwrite of a fork, ended an undo without a word.
- [Bug 811](bug-811-restore-copied-erased-records-in.md): a whole restore copied erased records in after a purge.
- [Bug 812](bug-812-mounted-file-kept-a-retired-key.md): a container that mounted the file of keys went on trusting a retired key.
- [Bug 813](bug-813-upload-never-ended-after-conflicts.md): an upload never ended if each new key met a conflict.
- [Bug 814](bug-814-salvage-dropped-a-kept-streams-records.md): a salvage dropped a kept stream's sound records.
- [Bug 815](bug-815-restore-undid-an-erasure-with-a-colon.md): a restore undid the erasure of `chat:42:`.
- [Bug 816](bug-816-verify-reported-an-undo-as-damage.md): `verify` reported damage after an undo during the upgrade.
- [Bug 817](bug-817-kept-streams-returned-after-a-rebuild.md): streams that were kept before a rebuild returned after thousands of erasures.
- [Bug 818](bug-818-stored-change-of-a-tenant-was-called-not-made.md): a stored change of a tenant was called not made.
- [Bug 819](bug-819-trim-of-another-erasure-log.md): a restore missed the erasures that another cluster had trimmed from its log.
- [Bug 820](bug-820-wide-step-failed-after-a-failover.md): a wide LangGraph step failed after a failover.
- [Bug 821](bug-821-wide-step-stalled-its-client.md): a wide LangGraph step stalled its client after a failover.
- [Bug 822](bug-822-repeated-put-asked-twice.md): a repeated PUT stored its question twice.
- [Bug 823](bug-823-watcher-with-older-messages-posted.md): a watching tab that kept older messages posted the next step.
- [Bug 824](bug-824-cut-off-chunks-stayed-pending.md): a call that was cut off in its chunks stayed pending.
- [Bug 825](bug-825-done-behind-a-byte-order-mark.md): `done` was ignored behind a byte order mark.
- [Bug 826](bug-826-stale-load-hid-a-turn.md): a following page lacked a turn after a load that was a moment old.
- [Bug 827](bug-827-thread-expired-under-its-run.md): a thread expired under its run.
- [Bug 828](bug-828-nearly-full-wake-is-slow.md): a wake that is nearly full of unacknowledged streams lets few others in.
- [Bug 829](bug-829-two-chats-have-a-result-each.md): an answer's results can be divided between two chats.
- [Bug 830](bug-830-large-wal-onto-a-small-node.md): a WAL that its new owner could not hold was uploaded one range at a time.
- [Bug 831](bug-831-probes-pass-and-no-link-opens.md): a node that could open no link stayed ready.
- [Bug 832](bug-832-lost-last-claim.md): one lost claim left only a rebuild.
- [Bug 833](bug-833-checkpoints-that-cannot-be-uploaded.md): a writer whose checkpoints alone cannot be uploaded is never sealed.
- [Bug 870](bug-870-blocking-graph-names-no-claim.md): a blocking graph's repeated run can store its question twice.
- [Bug 871](bug-871-repeated-chunks-are-joined.md): a successor's repeat of a call in chunks can be joined to its predecessor's.
- [Bug 872](bug-872-follower-posted-the-next-step-too.md): a following chat posted the next step too.
- [Bug 873](bug-873-failed-start-kept-a-thread-alive.md): a run that failed as it began kept its thread from expiring.
- [Bug 880](bug-880-deploy-onto-cold-writers.md): a rolling deploy overloads the new writers of a large cluster.
- [Bugs that are open after the review of 0.4.0](open-after-the-review-of-0-4-0.md)
- [Client tests that failed now and then](unsteady-client-tests.md)
