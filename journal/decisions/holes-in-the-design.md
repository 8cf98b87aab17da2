# Holes in the starting design, and how each was closed

**Status:** in use in part. [The rings](wal-rings.md) replaced the safeguards of the first WAL.

Freshet began from a written design: carry, sealing with a window of fences, a command log, marks in
the bucket. Building it turned up these cases. Those that tests found are in `simulation.md`,
`real-faults.md` and `sealing-model.md`.

| The hole | What could happen | Closed by |
|---|---|---|
| An upload is retried under its own key. | The first attempt lands late and torn, on top of a committed run. | Every attempt at a checkpoint, run or stream object has a key of its own. |
| A sealer's checkpoint has no owner. | Named after the sealer, it is collected if the sealer is sealed in turn, while its commit is still on the way. | It is named after the *dead* epoch, above any floor, and so is safe exactly until that epoch is finished. |
| "No future commit can refer to it" has no witness. | The collector cannot tell a merge in progress from an orphan. | Each commit states a floor: no lower serial will ever be committed. |
| A torn upload is known by its stated length. | One flipped bit in that length makes an acknowledged object pass for torn, and the log ends early. | The length has a checksum of its own. A test flips every bit of an object. |
| A mark is saved only for a new node epoch, or before deleting. | A restored database forgets a handoff. The old owner's heirs then serve the shard without what the new owner acknowledged. | A node also saves a mark before it serves a shard. It takes the time that the filters take anyway. |
| A node marks only its own commits. | It deletes an object that another node's unmarked commit let go of. A restore to just before that commit passes every check. | Before deleting anything that another node may have shared, it saves marks for those nodes too. |
| The last window of slots is kept. | A sealer that misreads an object fences further than the winner did. The highest slots are then the wrong ones, and a paused writer finds a free slot. | Two windows are kept. |
| The kept slots may hold records. | Deleted data stays in the bucket for ever. | The sweep overwrites them with fences. |
| An object stays while any shard refers to it. | An idle shard keeps a checkpoint alive, and with it what other shards have deleted. | Tables in checkpoints, and those inherited in a split, are rewritten within the reclaim time. |
| A merge drops expired streams. | The owner has a later use in memory, and acknowledges appends to a stream that is gone. | Expiry is a deletion in the log: see `heads-are-sums.md`. |
| A change is sent again "only if that cannot apply it to a later stream". | There was no way to tell. | Moments: see `sending-again.md`. |
| A refusal that rests on an undurable change waits for that change. | Its batch was cut before the request came, so its landing does not show that the node is still the owner. | It waits for the batch that is open when the request comes. |
| A retry of a stored append meets a closed stream. | The protocol says 409, and the client believes that a stored append failed. | Duplicates are recognised before closing is checked. |
| A node that cannot write "while others can" seals itself. | Idle peers have no evidence either way. | Peers that see a stalled node probe the store, and seal it if the store answers them. |
| A node that is cut off from its peers is sealed. | It rejoins, is given shards, and is sealed again; or it accuses the others and brings them down. | Of a broken pair, the one in more such pairs is blamed, else the younger. It is given no shards while blamed, or for 3 s after rejoining. |
| A node is cut off from SQL only. | It is sealed, never learns the new map, and cannot even relay. | It asks its peers for the map. |

Two rules were changed rather than kept. Log entries carry no stream epoch and a split includes no
checkpoint, for the reason in `heads-are-sums.md`. A commit is guarded by the node epoch's counter
alone: a shard leaves an epoch only through that counter or a seal, so the stream epoch adds nothing.

## Found later

| The design says | What goes wrong | How it is closed |
|---|---|---|
| A relay holds requests through a handoff, and sends a change again only if that cannot apply it twice. | An append without a producer can then only fail. And "not twice" is not enough: a change that was refused unheard can be applied once, but behind the rest of its batch. | Writes name their calls, and the relay reads the finished log: see `sending-again.md`. |
| Of a broken pair, the one in more pairs is blamed. | The pairs of one cut are reported one by one, and each is blamed on the other node. | Doubts count too: see `failover-time.md`. |
| Marks show that a database is behind. | A release that no mark covers yet can come back in a snapshot, or in its heir's map, without its tables. | The database keeps a fingerprint of its log, and states it with every answer: see `restored-logs.md`. |
| Whoever may read a stream may fork it. | Each fork grows the source's head. | At most 10,000 at a time. |
| A few producers stay in the head, and the rest are rows behind the filters. | If each run chooses its own few, an evicted producer may be in a head that no filter knows of, and its retry is stored again. | A stream's first few are inline for ever, and each log entry says which side its producer is on: see `producers-are-rows.md`. |
| Marks show that a database and a bucket belong together. | An empty prefix has no marks, and passes. A node then recovers an empty log, and commits that. | The bucket holds the database's claim: see `copies.md`. |
| Peers compare claims, so a copy never reaches the original's nodes. | Its clients can: they are routed by the copied map. | `adopt-copy` seals the map's nodes. Not closed for a copy that keeps the original's names: see `copies.md`. |
| A starting node exits if it is outbid. | A slow node of the same cluster can outbid it, for the database's previous incarnation. | The incarnation is read again after the chain: see `copies.md`. |
| A node looks for the next claim after each mark. | A database that is restored under running nodes has no next claim yet. | Nothing is decided on a ledger whose incarnation lacks the claim: see `copies.md`. |
| With a synchronous standby, what a node reads survives a failover. | A commit whose wait was cancelled, or cut short by a restart, is visible and not on the standby. | Whoever reads news waits for the standby too: see `database-failover.md`. |
| A checkpoint every 5 s bounds the work of a failover. | Without the database there are no checkpoints, and one node may recover every log. | Logs are read in stretches, within one budget: see `recovery-memory.md`. |
| A stream with a TTL lives while it is tailed. | Only the owner's memory knew of the readers, and only while they were there. A handoff, or the end of an SSE response, left a stream that looked unused since its last entry. | Their arrival and departure are logged: see `ttl-and-tails.md`. |
| Readers that are cut off count for 10 s more. | Each new owner counted from its own adoption, so moves kept an expired stream alive. | The manifest says until when: see `ttl-and-tails.md`. |
| A request to the store is retried until it is answered. | One object may be denied for ever, and nobody is told. | A control tells it from an outage, and every retry is reported: see `damaged-runs.md`. |
| A node answers nothing for a shard once its release is sent. | It stopped earlier, while it still acknowledged appends. Their long-polling readers then depended on the next owner. | Plain reads go on until the release is sent: see finding 15 in `promise-check.md`. |
| A sealed epoch is every node's job until it is finished. | A log that crashes one node then crashes them all. | Jobs have a budget of crashes: see `quarantine.md`. |
| Damage stops the affected streams with a clear error. | It also stopped their shard's compaction, for good. | See `damaged-runs.md`. |
| Whoever seals checks the marks. | That is a LIST, on the path of every failover. And a mark that lands just after another node's listing is acted on unseen. | Once for each incarnation of the database, and a mark is confirmed before it counts: see `marks-off-the-failover.md`. |
| Seals of living nodes stop while trouble is widespread. | Several nodes that really are cut off would keep their shards past P4's 10 s. | They wait four times as long, and have a rate: see `liveness.md`. |
| Carry, hedges and retries shrink when the store is the bottleneck. | A store that throttles is short of requests, not of bytes. Without carry, each refused PUT costs another. | Throttling lowers the rate of PUTs and keeps the carry: see `store-congestion.md`. |
| Refuse early and cheaply. | Over HTTP/2 a refusal costs over a third of an append, nearly all of it before the node sees the request. | Clients wait instead: see `admission.md`. |
| Cancelled requests show which clients give up. | In a backlogged socket, a request is answered before its cancellation is read, and hyper reports none. | The port counts the frames itself: see `admission.md`. |
| A client that waits is never refused for lack of memory. | Waiting frees nothing for a tail, and over HTTP/2 a body cannot wait without stopping the bodies that hold the memory. | Those two are refused, as `docs/protocol.md` says. |
| If a batch is lost, the affected shards stop. | The verdict was final, so a log that came back could not be replayed. And a gap longer than the window passed for the log's end, after which the sweep removed the proof. | A gap commits nothing, and a recovered log is audited before it is collected: see `damaged-logs.md`. |
| Work that crashes nodes is left to one node at a time. | That node may hang and live on. | An attempt has a deadline: see `quarantine.md`. |
| A node pushes back by not reading from a client. | It then answers no pings either. The Rust client took that for a frozen node after 4 s, hung up, and sent everything again. | It asks on a second connection first: see `client-producer.md`. |
| Pools and fair queues keep tenants apart. | Caches are shared too. One tenant's new tokens or new streams evicted everybody's. | Those two evict from the tenant that holds the most: see `noisy-neighbours.md`. Not closed for the caches of blocks and filters. |
