# Decisions

Each entry has its status, the problem, the options with their numbers, and what failed. Its line here states what was decided.

## The write-ahead log and failover

- [Carry](carry.md): each WAL object repeats the batches that are not yet durable, so one slow PUT delays no append.
- [The WAL in rings](wal-rings.md): each batch replaces a key that exists, and is acknowledged once two objects hold it. Receipts and their checks are gone.
- [Sealing a ring](sealing-a-ring.md): one table of cases serves every reader of a WAL. It excuses one hole, and fences none.
- [A log in three zones](three-zones.md): an object counts in two of three fast buckets, and a bucket only if its cookie is found afterwards. Carry and the fixed interval stay.
- [A model of the commit protocol](sealing-model.md): the node's own writer and sealer, in every interleaving.
- [Holes in the starting design](holes-in-the-design.md): each upload attempt has its own key, each commit states a floor for garbage collection, and other safeguards that the design lacked.
- [Failover time](failover-time.md): a failover overlaps its round trips to the store, and sends each fence twice.
- [A failover on busy threads](a-failover-on-busy-threads.md): cold loads get half of a full thread, and neither a fence nor a call to the database waits behind a long computation.
- [No LIST in a failover](marks-off-the-failover.md): progress markers are listed only when the database may have been restored.
- [Next owners](next-owners.md): why no node keeps warm for another, or follows its WAL.
- [Slow nodes](slow-nodes.md): a node that is much busier than its peers dismisses clients and waives weight.
- [A shorter move](a-shorter-move.md): the last run's key is proved while the shard is open, and why the baton is still not built.
- [Late machines](late-machines.md): how late a sleeping thread wakes decides which machines are writers.
- [Serving before the checkpoint](serving-before-the-checkpoint.md): a recovery commits only a WAL's end, and new owners serve from runs in memory.
- [Recovering a long log](recovery-memory.md): recoveries share one memory budget, and replay a range of batches at a time.
- [Liveness](liveness.md): silence only starts a probe, on a thread that serves no client, so a busy node is not sealed.
- [Many nodes at once](many-nodes-at-once.md): each node takes only its share of the recoveries. A restart of all 80 still takes 20 s.
- [A restart of all](a-restart-of-all.md): each writer's shards went to one replacement. It has the number of nodes that a backlog needs.
- [Any share of the nodes](any-share-of-the-nodes.md): shards wait for the nodes that their load needs, whoever has survived, and a writer that leaves has one successor.
- [Thin calls](thin-calls.md): the Rust client sends small calls through a standby, and fewer writers gain nothing.
- [Outwaiting a backlog](outwaiting-a-backlog.md): a producer's append is not refused while its owner is working, since stock producers would drop it.
- [Sending a change again](sending-again.md): a relay may repeat a change unless the stream's name has been deleted since.
- [Writers follow the load](writers.md): only as many nodes own shards as the load needs, and the others stand by.
- [One rule for writers](one-rule-for-writers.md): the fewest writers that are each under half full, with PUTs that follow the load. A small load has one.
- [Placement](placement.md): shards move and split by a pure function of the cluster map and the heartbeats.
- [Bugs 7 and 276](listing-a-sealed-ring.md): a listing beside each seal finds long runs of forgotten writes, and tells whether a silent key may be passed over. If it is slow, all keys are read.
- [A witness outside the store](witness-outside-the-store.md): the database or a peer knows of each batch before it is acknowledged. The model rules out telling it beside the PUTs.
- [Named witnesses](named-witnesses.md): a writer with peers acknowledges nothing without a witness, and its heartbeat names those that a recovery asks.
- [The copy of a witnessed batch](copy-of-a-witnessed-batch.md): a recovery copies the last acknowledged batch too.

## Streams and their storage

- [A checkpointer without claims](a-checkpointer-without-claims.md): each of LangGraph's writes has a counter and a condition, so a step waits for one append and a stale worker stores nothing.
- [Metadata, snapshots and views](annotations.md): annotations are an entry of their own beside the write, and an ordered view is a scan of heads.
- [Keys are producers](keys.md): a key is a producer that appends once, with a digest for its epoch, and a row that compaction drops after a day.
- [The undo](undo.md): a deletion stays a tombstone, and the name's head lists the streams that are still stored. It lists every user of deletion.
- [Parked changes](parking.md): a retry is a generation of its own, so workers need no code for it.
- [A stream's state is a sum](heads-are-sums.md): a run holds only what its part of the log added, so recovery loads no stream.
- [Whole heads](whole-heads.md): the owner adds a stream's whole head to its row in each checkpoint, so a lookup or a new owner needs only the newest rows.
- [Cold appends](cold-appends.md): directory blocks are packed and searched in place, and a batch's cold streams are loaded together.
- [The cost of checkpoints and merges](cost-of-merges.md): a quarter less, and in parallel. Compression alone is over the aim, and stays.
- [Producers are rows](producers-are-rows.md): a stream's producers lie in rows of bounded size, which are read on demand.
- [Packs](packs.md): short streams share objects with those that expire with them, and a pack is rewritten only for its own dead records.
- [Histories](histories.md): a replayed conversation is cached by its stream, and grows with each checkpoint.
- [Gathering runs](gathering-runs.md): runs are compacted once cold replays have paid for it, and caches get the memory that other shares cannot use.
- [Stream objects](stream-objects.md): a stream gets an object of its own once one compaction holds 256 KiB of it.
- [A year of history](a-year-of-history.md): small streams get objects too, once rewriting them has cost as much, and tiers merge 20 runs.
- [Large records](large-records.md): checkpoints go in parallel parts, and a WAL batch has a largest size.
- [Large records beyond capacity](large-beyond-capacity.md): a large append may wait for its predecessor however full the node is, and is not uploaded again.
- [Small appends beside large records](small-beside-large.md): a large batch gets a third copy, and a recovery fetches only one of them.
- [A cold read in one round trip](cold-reads-in-one-round.md): an index says where each directory block's records lie, so a replay fetches both beside the head.
- [Read-ahead from a shared budget](shared-read-ahead.md): long replays divide a third of the block cache among them.
- [Forks](forks.md): a source keeps a named reference for each fork, and drops it only on the word of the fork's owner.
- [Paging](paging.md): every source of records gives them from the page's near end until there are enough, and one function cuts the page.
- [Claims of streams](stream-claims.md): a claim's holder is a producer whose epoch only the owner begins, and a conditional append borrows a producer to learn its outcome.
- [A first record in one commit](first-record.md): a look-up of the free name, which writes nothing, makes an append that creates safe to repeat.
- [Settings that change](changing-settings.md): one entry replaces the settings and the cohorts, and a change that shortens must name its stream.
- [Erasure](erasure.md): soft-deleted streams are an erasure's only state, and a purge is confirmed by commits and listings, not by a clock.
- [Listing and retention](listing.md): a listing reads the runs and the durable log, and there is no index of names.
- [Subscriptions](subscriptions.md): each is one record that is replaced by compare-and-swap, and a task that follows the feed.
- [A change feed](change-feed.md): a feed reads the runs and the WAL in memory, and its position is one epoch and one time.
- [Live views](live-views.md): a node has one feed of hints for all of its views, and each change is followed by a read that begins after it.
- [Feeding a warehouse](feeding-a-warehouse.md): a worker commits changes in any order, a group's lag is the age of its position, and an export commits to a bucket by replacing a manifest.
- [Listing by stems](listing-by-stems.md): filters hold names' prefixes, so a listing reads only the runs that have its names (bug 261).
- [Filters and caches](filters-and-caches.md): a filter's width follows its run's size, and indexes, heads and blocks share one budget (bug 263).
- [What grew with the bytes stored](growth.md): sweeps go a page at a time, a new owner waits only for recent filters, and a cold page of a listing is one round of GETs.
- [Calls fly together](calls-fly-together.md): the relay keeps one entry for each owner's part of a batch, and indexes calls by stream only when their order is at risk.
- [Tails wait in sets](tails-in-sets.md): a caught-up stream of a batch tail has a slot and no future, and updates are handed over in batches.
- [TTLs and tails](ttl-and-tails.md): the owner logs that readers have come and gone, so a tailed stream does not expire.
- [Many cold reads at once](many-cold-reads.md): reads that wait for memory are grouped by their first block, so a shared block is charged and fetched once. A crowd of them takes turns, shard by shard.
- [Record headers](record-headers.md): headers lie inside a record's packed bytes, behind its flags, so no other layer knows of them.
- [Large bodies](large-bodies.md): a record may be as large as a body, 8 MiB.
- [A TTL is judged in the past](judging-a-ttl-in-the-past.md): a stream expires only once every other node has been heard since.
- [Passing on awaited nodes](passing-on-awaited-nodes.md): heartbeats and a leaving node's outage tell later processes whose clients to wait for.

## The database

- [SQL statements](sql-statements.md): each write is one message, so a paused node holds no lock.
- [PostgreSQL's failover](database-failover.md): a node probes for the primary in the background, and acts on no commit that the standby lacks.
- [Outages of the database](database-outages.md): a checkpoint serves reads before it is committed, so appends go on for minutes.
- [Restored command logs](restored-logs.md): the database keeps a running hash of the commands, which tells a restored log from the real one.
- [Rebuilding the database](rebuild.md): progress markers are roots of garbage collection, so the bucket is enough by itself.
- [Backups](backups.md): a backup only reads the bucket, and begins a shard again if garbage collection gets to an object first.
- [The cluster's version](cluster-version.md): a node declares its versions in its `Join`, and each release's data is frozen for the tests.
- [Copies](copies.md): a chain of claims ties a bucket to its database, so a copy of either cannot harm the original.
- [A cut note names its objects](cut-notes-name-their-objects.md): a prune spares only what an unfinished backup may need, and fails if it must leave more.
- [Eras for copies](eras-for-copies.md): how an adopted, rebuilt or restarted copy refuses its original's later offsets and feed positions.
- [Offsets and positions name their history](offsets-name-their-history.md): each node epoch salts the offsets that it creates, and a position names the log's fingerprint and its owners' WALs.
- [What earlier releases did not store](what-earlier-releases-did-not-store.md): the proofs behind the upgrade steps and assumptions that concern old data and old clients.

## Stores

- [Other stores, and their contract](other-stores.md): one suite tests every store, nodes repeat its essential test, and uploads to every provider have a checksum.
- [Proving uploads by listings](proving-uploads.md): how checkpoints and compactions know their bucket (bug 26).
- [Conditional replacement](conditional-replacement.md): tags and `If-Match` on every store, how a directory swaps without a lock, and what nodes test.

## Damage

- [Damaged logs](damaged-logs.md): a recovery that finds a gap commits nothing, and the log is kept for another attempt.
- [Damaged runs](damaged-runs.md): compaction works around a damaged run until it is restored or its loss is accepted.
- [Quarantine](quarantine.md): a node declares a job before it starts, and a job that keeps crashing nodes is suspended.
- [Panics](panics.md): a filter's seeds depend on a hash of all its names, so chosen names cannot crash a node.
- [Credentials and full disks](credentials-and-full-disks.md): credentials are refreshed in the background, and a full disk refuses appends but still allows deletions.

## Overload

- [Admission](admission.md): an overloaded node makes clients wait, and refuses only those that would give up.
- [A slow partition of the store](slow-partition.md): a node is sealed for a stuck WAL only if another node can read that WAL's keys.
- [Store congestion](store-congestion.md): one congestion controller, with a window for each priority, paces all requests to the store.
- [Noisy neighbours](noisy-neighbours.md): cold loads, reads and listings queue for the store round robin by tenant.
- [Refusals feed themselves](refusals-feed-themselves.md): a refusal costs 0.4 of an append, so retries can sustain an overload. This led to admission by waiting.
- [Refusing early](refusing-early.md): memory pools and a fair queue bound each tenant. Waiting has replaced its refusals.
- [A node short of CPU](overload.md): the log and the peer links must not queue behind clients' requests. Its mechanisms have been replaced.
- [Refusals that shortened no queue](refusals-that-shortened-no-queue.md): a lagging WAL allows for the delay that tiny requests have too.

## HTTP, clients and security

- [The door](the-door.md): clients are served in turns, by one task for each request thread. Handshakes and storms of retries go newest first.
- [Work in turns](work-in-turns.md): appends, creates and live reads are plain values, and only their rare steps are futures. Each long-poll still asks the owner.
- [Fewer, fuller turns](gathering.md): a door lets slow writes gather for 4 ms, and a lightly loaded node keeps to one thread. Cold caches cost more than system calls.
- [Fewer trips to memory](fewer-trips-to-memory.md): a stream stays within 512 bytes, and small changes save 5 to 7% of an append. The rest is in the page tables.
- [One queue](one-queue.md): a sorted line for each producer, and a window for each owner. Holding connections back collapsed.
- [The backlog](the-backlog.md): what finds the queue full waits undecoded, in its order of arrival, and is not refused.
- [Tying a late change to its stream](tying-late-changes.md), replaced: what has lain in a node is refused only if its name has been deleted since it came.
- [A storm spares the patient connections](storms-of-connections.md): a new connection must still show its patience, since refused clients come back on new ones.
- [Whose HTTP/2?](whose-http2.md): our own framing, which saves 17 to 29% of the nodes' CPU against the `h2` crate, with TLS and small clients.
- [What a client can make a node hold](http-door.md): unsent frames are counted, and a connection that leaves one unread is closed.
- [Tokens](tokens.md): tokens are signed with public-key cryptography, verified once, and cached.
- [Tenants](tenants.md): settings and usage are streams of the cluster's own, and nodes share a limit by reporting their use of it.
- [Browsers](browsers.md): stored pages are sandboxed, caches vary by token, and a node without tokens admits only loopback origins.
- [Offsets](offsets.md): a record's number is the first half of an offset, since a client does arithmetic on the second.
- [Event IDs](event-ids.md): each SSE data event has an ID, so that an `EventSource` resumes by itself.
- [Stock producers](stock-producers.md): the protocol's own producers get a small `fetch` wrapper that retries.
- [The Rust client's producer](client-producer.md): each outbox of unacknowledged records takes a new producer epoch.
- [Cheap clients](cheap-clients.md): producers remember their openings, ration small calls, and go round `fetch` and httpx.
- [The clients' batches and routes](client-batches-and-routes.md): a stream's items go in rounds, and an owner is tried before it is used.
- [Clients for TypeScript and Python](other-languages.md): both follow the Rust client over the JSON batch calls, and plain Python runs the asyncio client on a thread.
- [Chats](chats.md): a chat keeps whole answers and loads backwards, tokens go to a stream for each answer, closing that stops the model, and a page's chats share one tail.
- [Balancers](balancers.md): nginx checks `/ready` by a cached subrequest, an unready node dismisses its clients, and a stop waits for its balancer.
- [Connecting by name](names.md): the last answer stands in for a slow one, and addresses race.
- [Clients behind proxies and in their hosts](clients-in-their-surroundings.md): 413s, limits on streams, hidden tabs, event loops, workerd, and resends beyond capacity.
- [Fitting in](fitting-in.md): HAProxy needs `http-no-delay` and nginx no buffering, streams have a second path, and JSON is the one default type.
- [A chat's transport sees its page](chat-transport-sees-its-page.md): a resumption takes no call backwards (bugs 374, 401 and 508).
- [A page names what it has seen](a-page-names-what-it-has-seen.md)
- [The owner judges a late change](late-changes.md)
- [Leaving a frozen node over HTTP/1.1](leaving-a-frozen-node.md)
- [A stream can have several lives](lives-of-a-stream.md)
- [The newest run claims its thread](the-newest-run-claims-its-thread.md)
- [The owner decides what is kept, and a short list releases it](what-is-kept.md)
- [A fork is aborted in its owner's memory](aborting-a-fork.md)
- [What a node cannot decide for a client](what-a-node-cannot-decide-for-a-client.md): five issues of clients, with the trials that failed and the proofs.
- [Five older stops that stay](older-stops-that-stay.md)
- [Checking fresh changes too](checking-fresh-changes.md)
- [Limits of expiry, snapshots and connections that stay](limits-of-expiry-and-snapshots.md)

## CPU, memory and scale

- [Threads](threads.md): all work shares one runtime, and no shard has a task of its own.
- [Lanes](lanes.md): each lane of streams has its own part of the WAL's batch, and several threads encode and acknowledge a batch.
- [Warm replay](warm-replay.md): a large answer hurries the ownership check, and large records are not copied into a response.
- [Fuller packets](fuller-packets.md): a relay gathers appends until just before the owner's next cut, which the owner announces.
- [Guided by a profile](guided-by-a-profile.md): the compiler saves a third of a stock append, where tuning by hand saves 3%.
- [A waiting reader](waiting-readers.md): SSE over HTTP/1.1 is written without hyper, which brings a reader from 17 KB to 6, or 14 with TLS.
- [Explaining requests](explaining-requests.md): each answer carries what its call waited for, and traces are made from that at the end.
- [Metrics](metrics.md): each thread counts its own requests, and a scrape adds them up.
- [Idle memory](idle-memory.md): jemalloc replaces mimalloc, which brings an idle stream to 8 bytes.
- [Memory under load](memory-under-load.md): caches drop a table's blocks with the table, and nodes use no huge pages.
- [Thin links](thin-links.md): in a large cluster a link sends one packet for each cut, and the log's writer leaves the requests' threads.

## The code

- [Running beside 0.4.0](running-beside-0-4-0.md): what was deleted with the upgrade from 0.3.0, and what stays.
- [Packages](packages.md): one script packages one binary, only that binary's crate knows the commit, and the chart always has an autoscaler.
- [Names and parts](names-and-parts.md): the code has the field's names and small types, and tests keep it so. It became longer, not shorter.

## Testing

- [Test lanes](test-lanes.md): the suites run together, and those that judge time share no core with those that compute.
- [The simulation](simulation.md): the real node runs on a deterministic executor of our own, not on a paused tokio.
- [A seed must replay](simulation-replay.md): every run has a digest, and `--repeat` demands that three runs agree.
- [The simulation at peak](simulation-at-peak.md): simulated work costs CPU time and bandwidth, so overload can be simulated.
- [Rules and their tests](rules-and-tests.md): each rule of the design has a test that fails when the rule is taken out.
- [Whole lives](whole-lives.md): restores, moves, rebuilds and losses in a seeded order, against a model of every record and offset.
- [Fuzzing](fuzzing.md): an input says what lies behind the checksums, and the target uses it as a node would.
- [Real faults](real-faults.md): safety is judged through every node, and time only through those that were not hurt.
- [Failing at peak](failing-at-peak.md): fault tests use aged clusters, pinned cores, heavy load and clients that time out.
- [Kinds of client](kinds-of-client.md): the scenarios at peak mix impatient, stock and batching clients.
- [The promise check](promise-check.md): a suite written from the documents alone holds real clusters to them.
- [The load generator](load-generator.md): a record's bytes are a function of its stream and number, so all are checked without a history.
- [The lab's processes](lab-processes.md): the kernel ends the lab's children with it, and ports are claimed by name.
- [True limits](true-limits.md): eight bugs that no node can tell from a sound history became assumptions.
