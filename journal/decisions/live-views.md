# Live views

**Status:** in use.

## The problem

"My 50 latest chats, live on every device" needs something for each user that waits for a change under a prefix. A [change feed](change-feed.md) keeps a long poll at each owner,
which looks at every name that is written. A trial put that at 270 cores for 300,000 users. After a failover, each of those feeds would also scan the moved shards' runs.

## The invariant

**Each change is followed by a read that begins after it.**

A node has one ordinary feed, of all names, for all of its views. Owners give it only the names that have a [stem](listing-by-stems.md) which the node watches. Such a *hint* carries no state.
It marks the name in each view of that stem, and the view then inspects the stream, as any client could. Three facts make the invariant true:

1. A feed misses no change, through any failover, move or split. That was built and checked already, and a hint adds only a filter to it.
2. A view is first listed once every poll has ended that was sent before the owners were told its stem. A change that the feed has passed by then is durable, so the listing shows it. Any other is hinted.
   An owner ends a waiting poll when its link gets a new stem, so that takes one round trip.
3. A view takes its marks before it reads, and makes one round of reads at a time. Reads are linearizable, so it never goes back.

Repeated hints, hints from a deposed owner and colliding stems all cost a read, and nothing else. Whatever is hard becomes a listing: a deletion, over 8 KiB of marked names, a line that found no memory, forgotten tombstones.

## Options

None but the last was built. The figures are arithmetic, for 250,000 appends a second on 80 nodes.

| | Why not |
|---|---|
| A feed for each view, parked at each owner in a table by stem | 300,000 polls at every owner, each with a cursor for each shard. A failover would need a second mechanism that joins their scans. |
| Owners push to subscribers of a stem, as for tails | A push can be lost with its link or its owner. Finding what was lost needs watermarks and a scan, which is the feed again. |
| Owners send every node the hashes of all changed stems | It needs no state at the owners, and so has no race. But it is 60 to 200 MB/s between nodes, beside 11 MB/s of records. |
| Hints that carry the change | An append's entry has no title, and a chat may enter the latest 50 by it. The owner's head in memory has changes that are not durable. A hint could also be older than the listing, so clients would compare versions. |
| **One filtered feed for each node, and reads** | |

The stems belong to the link, so a new link has none, and is sent all before its first poll. An owner needs no version of them, and no timer to forget them.

**A view has no position.** The clients of a dead node list again. A position would let their new nodes catch up in bulk, but that is a scan of all names that changed in about 10 s, by each of 79 nodes: 200 million rows.
The dead node's 3,750 listings take about 8 s of CPU in all.

**A deletion lists the view again,** since only a listing knows the 51st chat. Otherwise the node would have to keep each view's names, and the client could not cut its copy by itself.

## In the clients

A client's copy is: replace by name, sort, cut. That is exact, because a stream's time of change never falls.

A new response lists its views again, and the shared tail makes one whenever a page begins or ends an answer. So views share the tail's response only in a browser without TLS, which has six connections. Under HTTP/2 they share its connection anyway.

A chat's follower applies no records. A record that the page has not seen makes it load the messages again, once the page is idle, and resume the last answer. So it adds no second way to build a chat.

## Metadata in feeds

A PATCH's entry does not say where its stream ends, so a change of metadata is a line of its own. Only a feed that asks gets those, since 0.3.0's Rust client could not decode them.
A run now counts an annotation when it notes where an epoch's times begin. Otherwise a feed would miss a PATCH that was the first change under a new owner with a slow clock.

A trim that a retention makes has no time of its own, so a scan cannot find it. That is why a view may show a trim late.

## What was measured

At first a view's p99 was 186 ms, and 43 ms if no append had metadata. An inspection waited for a change of metadata that was not durable yet, and a busy chat sends its next append just as the last is hinted.
The owner now keeps the metadata from before each batch that has changed it, and shows the durable one at once.

[Benchmarks](../../docs/benchmarks.md#views) has the figures. A kill ended only the dead node's third of the responses. Their views were back in 3 to 7 s, and no other view was listed again.

**Idle views cost more CPU than the target of 0.2 core.** The guess was that each of 20,000 keep-alives a second woke all layers of its response, whose memory is cold by then. So the outermost layer now sends them alone. That saves about a fifth:

| Cores for 100,000 idle views, in each run | Before | After |
|---|---|---|
| With tokens | 0.38, 0.43, 0.39 | 0.32, 0.05, 0.36, 0.31 |
| Without | 0.05, 0.07 | 0.26 |

The three low figures are unexplained, and should not be relied on. All runs shared their cores with other work. A profile on a quiet machine is the next step.

## What the checks can find

Each of these faults was put in, and 40 seeds of the simulation's `views` suite were run:

| Fault | Seeds that failed |
|---|---|
| A new link is not sent the stems | 40 |
| Marks are dropped after the read instead of before it | 38 |
| A deletion does not list the view again | 34 |
| A scan gives no hints | 3 |
| An annotation does not count for where an epoch's times begin | None of 240, so it has a test of its own in `storage` |
| A view is listed without waiting for the older polls | None. **No test covers that wait.** A link keeps its order, so the stem nearly always arrives before the listing. |

Seed 33 found that the polls for hints held memory while they waited, which starved a very small node. They now hold none until they have something to send.

## What is left

- Nothing has run with 300,000 views, or on more than a few nodes. An owner hashes a written name's stems once for each relay, which by arithmetic is 0.25 core at 80 nodes.
- Each view inspects a changed stream for itself, so thousands of views of one prefix cost thousands of reads for each change.
- An export from a cluster below version 3 has no `_meta/`.
