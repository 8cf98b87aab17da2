# What 22,000 more lines bought

**The problem.** `crates/*/src` was to be no larger than at `67822936`, with each redesign deleting what it replaced. **That aim is missed.** It had 85,040 lines there, and 107,048 at `32ccb2a6`.
Of the 22,008 more, 1,068 are tests inside `src`. The TypeScript and Python clients grew by a further 5,305.

## Where the lines are

    git diff --numstat --no-renames 67822936 32ccb2a6 -- 'crates/*/src/*'

A test is a file named `tests.rs`, or a file's end from its `#[cfg(test)] mod` on. A crate's row leaves out the folders that have their own.

| Part | Added | Deleted | Net, tests | Net, what ships |
|---|---|---|---|---|
| `storage/lsm` | 3,980 | 863 | 229 | 2,888 |
| `node/owner` | 4,231 | 1,488 | 46 | 2,697 |
| `core` | 3,161 | 414 | 97 | 2,650 |
| `node/relay` | 2,821 | 566 | 16 | 2,239 |
| `http` | 3,007 | 785 | 128 | 2,094 |
| `node` | 2,547 | 880 | 100 | 1,567 |
| `storage/wal` | 3,044 | 1,710 | 5 | 1,329 |
| `freshet` | 2,116 | 684 | 189 | 1,243 |
| `storage` | 1,475 | 256 | -7 | 1,226 |
| `storage/store` | 1,563 | 384 | 2 | 1,177 |
| `client` | 1,517 | 318 | 143 | 1,056 |
| `meta` | 843 | 229 | 94 | 520 |
| `metrics`, `host`, `admission` | 342 | 62 | 26 | 254 |
| All | 30,647 | 8,639 | 1,068 | 20,940 |

## What they bought

Most changes span several parts. So each commit's net lines, without tests, are counted here under its main purpose. Some commits have two, so a row can be off by a few hundred.
The figures are those of the linked entries, which give their methods. Many are single runs on a busy machine. [The benchmarks](../../docs/benchmarks.md) have the final ones.

### Speed and scale: 9,850

| Lines | For | Bought | Against that |
|---|---|---|---|
| 2,910 | Batches that stay batches: [lanes](../decisions/lanes.md), [flights](../decisions/calls-fly-together.md) and [sets of tails](../decisions/tails-in-sets.md) | A node of 16 threads takes 1.4 million appends a second, where any node stopped at 180,000. A batched append costs two thirds of the CPU. | The aim was a quarter. The lanes' 970 lines gave most of the scaling. The flights' 1,100 saved about 2.5 µs, and left the queues, the pacer and deferral in place. **A single append over HTTP gained nothing.** |
| 1,890 | [Serving before the checkpoint](../decisions/serving-before-the-checkpoint.md), and [relief](../decisions/slow-nodes.md) | A kill costs 1.0 s in place of 1.4, and a failover's checkpoint is proved like any other. | **Little for its size.** A pause went from 3.1 s to 2.2, but 0.6 s of that is one shorter timer. The targets of 1 s and 2.5 s were missed at full load. Relief, about 300 lines, was never run against its absence. |
| 1,550 | [Packed rows](../decisions/cold-appends.md), [whole heads](../decisions/whole-heads.md) and [parallel checkpoints](../decisions/cost-of-merges.md) | A cold append costs 0.44 of what it did, and a create 0.64. | The aims were 0.33 and 0.4. Checkpoints and merges cost a fifth less, where the aim was four fifths. |
| 1,520 | [The WAL in rings](../decisions/wal-rings.md), net of the receipts that they replaced | Delivery went from 204 ms to 123, and the requests from $3,400 a month to $2,020. One lost object loses no record. The model runs the node's own protocol. | The best bargain here. But the keys need seven timers and a ration, and a first lap doubles the PUTs. |
| 1,230 | [Packs](../decisions/packs.md) | The target's chats are written 4.8 times in place of 7.2, for $42,100 a month in place of $49,300. | The goal was $36,000. **A load without TTLs got worse,** from 5.7 times to 6.3. All of it is from a simulated clock. |
| 490 | [Stems in filters](../decisions/listing-by-stems.md), and [one budget for the caches](../decisions/filters-and-caches.md) | A cold listing takes about 10 GETs in place of 100. | A stem takes memory, as a name does. |
| 260 | [Histories](../decisions/histories.md) | A chat's replay takes 0.13 GETs in place of 5 to 7. | Only while its session stays cached. |

### Losses and wrong answers: 5,180

| Lines | For | Bought | Against that |
|---|---|---|---|
| 1,910 | [The erasure log](../bugs/bug-225-second-run-undid-an-erasure.md), [prefix fences](../bugs/bug-290-late-first-record.md) and [old versions](../bugs/bug-241-purge-on-a-bucket-with-versions.md) | A restore leaves erased streams out, a late append is refused, and no purge is confirmed while the bucket keeps copies. | The first fix took 980 lines, and bugs 270, 271 and 274 were then found in it. This is one mechanism guarding another. |
| 910 | [Offsets that name their stream](../bugs/bug-231-saved-offsets.md), and [eras](../bugs/bug-273-offsets-after-a-whole-restore.md) | A saved offset is refused by a later stream, where it silently skipped records. That needed no fault, only a TTL. | A plain number is as unsafe as it was. |
| 830 | Tokens, plaintext, files' modes, and [inputs that were ignored](../bugs/bug-248-ignored-inputs.md) | Safe defaults, and a refusal in place of half a request. | Each is a step in the upgrade. |
| 720 | [Proving uploads](../decisions/proving-uploads.md), [a proxy's answers](../bugs/bug-253-a-proxys-404.md) and [the lease on reads](../bugs/bug-02-stale-reads.md) | A wrong bucket, a proxy's notice or a rebuild passes for the truth in fewer cases. | These faults are rare, and every checkpoint pays a listing for them. [Bug 26](../bugs/bug-26-appends-to-a-swapped-bucket.md) stayed partly open. |
| 450 | [Feeds' positions](../bugs/bug-199-slow-follower.md), and [appends that fall back](../bugs/bug-260-waiting-clients.md) | A slow worker advances, and waiting clients no longer collapse a node for good. | Falling back is a second wait for a predecessor, beside the owner's. |
| 360 | [A listing beside each seal](../decisions/listing-a-sealed-ring.md) | A long run of forgotten writes stops the shards before they are served. | It guards against a store that breaks its contract. |

### New abilities: 5,820

| Lines | For | Bought | Against that |
|---|---|---|---|
| 1,980 | [Pages](../decisions/paging.md), [claims](../decisions/stream-claims.md), [settings that change](../decisions/changing-settings.md) and [look-ups](../decisions/first-record.md) | Reading backwards, one writer at a time, a new TTL, and a first record in 124 ms in place of 239. | Each is spelt out in two encodings, the Rust client and the command line. |
| 1,290 | [Explaining requests](../decisions/explaining-requests.md), and [the console's cost](../bugs/bug-251-console-understated-the-cost.md) | A slow request says where its time went. That is how [the endless pacing](../bugs/pacing-that-never-ended.md) showed its cause. | 1.2% of a single append's CPU. |
| 1,000 | [Feeding a warehouse](../decisions/feeding-a-warehouse.md) | Commits in any order, a group's lag, and an export to a bucket with deletions. | Much of it is an application that ships in the server's binary. |
| 540 | [The cluster's version](../decisions/cluster-version.md) | Rolling upgrades and rollbacks. | **Nothing yet:** the first such upgrade is to the next release, and only a mock of that has been tried. |
| 520 | [libpq's rules](../bugs/bug-257-libpqs-rules.md) | A URL that works in `psql` means the same here. | It is a driver's job, written by hand. |
| 490 | The Rust client's [producer](../bugs/bug-233-producer-left-a-hole.md) and [workers](../bugs/bug-246-work-committed-early.md) | No hole after a failure, and no commit of unfinished work. | Its [saving of CPU](../decisions/cheap-clients.md) was measured only in the other two clients. |

Small fixes make up the last 90.

## Timers and keys

| | `67822936` | `32ccb2a6` | Counted as |
|---|---|---|---|
| Durations | 326 | **372**: 52 new, and 6 gone | `git grep -E 'const [A-Z_0-9]+: Duration' -- 'crates/*/src/*'` |
| Kinds of key in the bucket | 17 | **21**, of which a new cluster uses 19 | The rows of [the table of keys](../../docs/formats.md#keys) |

The new keys are those of rings, packs, the copy of a sealed WAL's end, and a test of `If-Match`. The two of the earlier WALs stay for as long as released data must open.

## Recovery

Where a WAL ends is now decided by [one table of cases](../decisions/sealing-a-ring.md), in a state machine without I/O that every reader of a WAL shares. `control/recovery.rs` has two loops left, and neither decides that.
One declares a new attempt after a gap. The other copies the WAL's end again if an object has beaten a fence. The driver around the table has 649 lines to the table's 433, for memory, pace and the listing.

## Resources with more than one controller

The aim was one controller for each scarce resource. Only the caches of indexes, heads and blocks have gained one, and requests no longer bypass the store's.

| Resource | Its controllers |
|---|---|
| An owner's capacity | The owner's refusals, the relay's pacer, the catch-up after an outage, and a link's congestion and jams. [One credit window](../decisions/calls-fly-together.md#what-is-left) was not built. |
| The store's bandwidth | The congestion controller, and above it the WAL's limit on lag, the ration of keys, the pace of a recovery's reads, the budget of segments, and the compactions' stagger. Three of those are new. |
| Carry | Still three rules beside its size: the congestion controller's count, the budget of bytes, and the writer's test of lag |
| The rate of the WAL's PUTs | The rate that the traffic is worth, the least interval for a slow store, the ration of keys, and the class's pacer |
| CPU | The scheduler, the executor of cold loads, and the compactions' rests. Relief is new. |
| Where shards go | The count of writers, the balancer, and now each node's waived weight |
| Cached records | One budget for blocks and histories, a share for fresh runs, and a compaction's warming of hot reads, which histories replace only for short streams |

Memory has one table of 18 fixed shares, so one share can be full while others are empty.

## What was looked for, to delete

- **Code that nothing calls.** A search by name for public items that nothing in `crates/*/src` uses found six small functions, all for tests, and one unused dependency.
- **Logic that is written twice.** The runs of six or more equal lines that were read are signatures, lists of fields and constructors. The search does not find one idea in two forms, such as the controllers above.
- **Switches without a gain.** [`--warm-next-owners`](../decisions/next-owners.md) was the only one, and is gone.
- **Code for old programs.** What is left reads released data, or the requests of released clients. Three attributes let `freshet cluster status` read a cluster of 0.1.0, which helps during the upgrade.

So the size will not fall by tidying. It would fall by one credit window in place of the relay's four ways to wait, by moving the export into a program of its own, or by promising less of restores and of stores that forget.
