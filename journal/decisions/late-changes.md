# The owner judges a late change

**Status:** in use. It replaces the refusals for age, and [the ties](tying-late-changes.md). Its excuses of 250 ms and 2 s [have since been ended](checking-fresh-changes.md).

**Decision.** A change takes effect only in the stream that its name had when the change arrived.

| Who | Does | Where |
|---|---|---|
| The door | Dates each request once, by the earliest moment at which it can have come, and numbers it within its connection | [`arrival.rs`](../../crates/admission/src/arrival.rs) |
| The relay | Adds a logical time that the shard had reached by then. The link turns the moment into the owner's uptime. | [`history.rs`](../../crates/relay/src/calls/history.rs) |
| The owner | Compares that with the name's last deletion and creation, if the change is 250 ms old when it is decided | [`late_rules.rs`](../../crates/core/src/stream/late_rules.rs) |

## The problem

Three fixes had each listed the waits and the ops that were dangerous, and each list missed some. Seven places compared an age with 1, 1.8 or 8 s, each before some further wait.
So a deletion passed after 15 s ([bug 604](../bugs/bug-604-late-deletion-of-a-batch.md)), while creates that were harmless got 503 for good ([672](../bugs/bug-672-limit-starved-creates.md), [680](../bugs/bug-680-slow-create-was-refused.md)).
The ties mended 602 and 603. With them, the scripts of 604, 672 and 680 still gave a harm of 10, 600 and 3.

Only the owner's decision has no wait behind it, and only the owner knows what has happened to the name.

## The parts, and what else was considered

None of the alternatives was built. Each lost by the case in its row.

| Question | Chosen | Not chosen |
|---|---|---|
| How is a pause seen? | The door and the listener look at their sockets every 125 ms. What a look finds after a gap of 250 ms is dated before the gap. | The pause detector saw only 1.8 s or more, and doubted every request for 2 s afterwards. The kernel's time of receipt is a time of day, and misses what waits at the client. |
| Which changes are checked? | Those that are 250 ms old at their decision, against their exact arrival | Checking all refuses one of any two racing clients, and stock producers drop their records at a 503. Forgiving the first 250 ms after the arrival lets a quick client's abandoned change through after any wait. |
| Which clock? | Logical time, which holds for a new owner. The owner's uptime can only excuse an event. | Uptime alone means nothing to a new owner. Logical time alone lags by up to 450 ms on a small cluster's idle link, and by seconds on a large one's. |
| How does a new owner know a stream's age? | The head stores its beginning: three bytes or so in a row that has the creation or a whole head | The rank of the run with the creation needs no new format. But it makes every stream of the last checkpoint look new, so each handoff would refuse their deletions. |
| What about `[delete x, create x]`? | The owner remembers its last creations and deletions, each with its request, in a hundredth of its memory. Earlier requests of the same connection are excused. A stream's ID also shows if its own batch has created it. | Asking the relay after a refusal would reorder a stream's calls. Requests of other connections have no order that a client can rely on, so they count by their time. |
| What does a relay know without a link? | The owner's heartbeat, and the last word of a closed link | Taking an unheard owner's deletions for old was a hole. Taking them for new refuses appends in every failover. |
| A slow upload | It arrives with its head | Dating it by its last byte needs a second clock for the node's own pauses of the upload, which the ties had. |
| An erasure | It finds its streams, asks their owners, and then deletes by ID. One of a prefix that began on time asks only after 2 s. | Every erasure of a prefix takes longer than 250 ms on a real store, so none would succeed while streams are being created. |

An expiry is dated by its deadline, since the owner may find it only when the late change itself comes.

A wrong guess: an erasure of one name had those 2 s too, until the model stalled its link for less. It needs none, since a stream that is merely being written is no later one.

A tester then found [more wrong guesses](../bugs/bug-712-gaps-in-the-check-of-late-changes.md).

## What it costs

- Each change on a link carries about 16 bytes more, and a `Call` has 48 more in memory. A change that is submitted within 10 ms takes no lock and no search of its own for this. Nothing was benchmarked.
- A head has 16 bytes more. Its map of further producers is now boxed, which gives those back.
- An idle node wakes eight times a second for its listener and the doors that have connections, all at the same moments.
- `Peers` has a new message, and tables have version 12. Both wait for version 4.

## What is left

One of these is [an open bug](../bugs/bug-782-what-the-check-of-late-changes-leaves.md).

- A proxy's or the network's hold looks like a new request.
- A late create is refused for its own batch's deletion if the shard has moved in between, or the owner has forgotten that deletion. A tombstone does not say whose it is.
- Requests that wait for a node to start are dropped if their clients have hung up. The others are checked only from the start on, since the node knows nothing of earlier times.
- The owner's uptime is carried forward from its last packet at the full rate. So a clock that is off by a tenth misdates a change on an idle link by a tenth of the time between pings: 20 ms, or 500 ms in a large cluster.
- A shard that has dropped a tombstone since a change's arrival refuses late creates of all unused names, since any of them may have had it.
- A cluster of version 3 stores no beginnings, so its relays refuse what needs one after 1.5 s. An owner of 0.4.0 gets a late change as if it had been sent before. It then answers `unknown` if the name has been deleted, even by the same call.

**The tests** are in [`late_model.rs`](../../crates/http/tests/cluster/late_model.rs), which has 24 kinds of change, 18 histories of a name and nine waits, and in [`late_changes.rs`](../../crates/http/tests/cluster/late_changes.rs).

## What a single append costs

These are three alternating runs of `d26fb34c` and `43a7f1af` on a quiet machine of 32 cores, with [the command of the benchmarks' row 2](../../docs/benchmarks.md#cpu-and-throughput). The later commit also has all other fixes up to then. Batched appends were not measured.

| | 0.4.0 | `43a7f1af` |
|---|---|---|
| The nodes' CPU for an append and its delivery | 38.6, 40.0, 40.3 µs | 40.0, 39.0, 36.5 µs |
| Delivery p99 | 185, 186, 181 ms | 182, 185, 184 ms |
| Bytes between zones for each append | 256 to 260 | 265 to 270 |
| A node's memory | 185 to 199 MiB | 190 to 204 MiB |
