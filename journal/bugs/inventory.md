# The inventory

The review of `72a49042` listed every failure that the journal, the documents or the tests admit: losses (l), wrong answers (w), leaks (s), crashes and hangs (c), late answers (u), untraced failures (x) and loosened tests (t).
A row is open until it has been fixed, ruled out, or shown to be harmless.
The verdicts are those of `68a9f1c4`. [The known issues](../../docs/known-issues.md) and [the true limits](../decisions/true-limits.md) have what is left of the open rows.

| Row | Recorded in | Verdict | Reason |
|---|---|---|---|
| l-1 | journal/bug-25, journal/unsettled-fault-tests | Open | Bug 25: fixed wherever a witness survives. For the rest, `two_forgotten_writes_leave_what_no_append_would` shows that no fix is possible |
| l-2 | journal/listing-a-sealed-ring, journal/bug-73 | Open | Bug 7: fixed wherever a witness survives. For the rest, `a_forgotten_write_and_a_silent_bucket_leave_what_the_silent_bucket_alone_would` shows that no fix is possible |
| l-3 | journal/listing-a-sealed-ring | Fixed | Bug 308 |
| l-4 | journal/listing-a-sealed-ring | Fixed | Bug 7: a peer names the ring, or the recovery waits for the listing |
| l-5 | docs/commit-protocol, journal/sealing-model | Open | Bug 309: fixed wherever a witness survives. For the rest, `a_forgotten_write_and_a_lost_key_leave_what_one_lost_unused_key_would` shows that no fix is possible |
| l-6 | docs/commit-protocol | Fixed | By the witness, as the model shows, and the simulation now injects both faults. A batch without a witness is l-1 |
| l-7 | journal/listing-a-sealed-ring, journal/sealing-a-ring | Fixed | A witness needs no listing's times, and refuses a sealed writer: `a_writer_that_runs_on_during_its_seal_acknowledges_nothing_that_the_store_could_forget`. A batch without a witness is l-1 |
| l-8 | journal/bug-277, docs/promises | Fixed | Bug 307 |
| l-9 | journal/bug-26 | Open | Bug 26: its journal entry shows that nothing can prevent it. A recovery now reports the loss |
| l-10 | journal/bug-12, journal/bug-40 | Open | Bug 12. Its journal entry has two attempts, and the argument that no fix keeps a start after a power loss. |
| l-11 | journal/the-target-on-many-machines, journal/ttl-and-tails | Open | Bug 311 is fixed, but for some requests that a relay refuses. |
| l-12 | journal/bug-27-tailed-stream | Open | Bug 27. A connected reader now counts behind a proxy and with a full socket. What is left needs a node that has to end the tail. |
| l-13 | journal/ttl-and-tails | Fixed | Bug 315 |
| l-14 | journal/bug-23 | Chosen | A retention counts from when its record is durable. A retry can come at any later time. |
| l-15 | journal/bug-01 | Open | Bug 1. Fixed for TTLs and retentions in a directory. Fixed expiries still need one right clock. |
| l-16 | journal/bug-94 | Fixed | Bug 94. A backup after one from the future can still be refused, which loses nothing. |
| l-17 | journal/proving-uploads, journal/bug-154 | Fixed | Bug 359 |
| l-18 | journal/bug-13, docs/commit-protocol, docs/stores | Fixed | Bug 358 |
| l-19 | journal/conditional-replacement | Fixed | Bug 488 |
| l-20 | journal/bug-82, journal/bug-115, docs/erasure | Chosen | A node refuses a deletion that it may have held through any pause that it notices (370). One that a proxy has held is byte for byte a new request, so only `Freshet-Last-Deletion` can guard it. Freshet's clients send that. |
| l-21 | docs/recovering | Fixed | Bug 302 |
| l-22 | journal/bug-20 | Fixed | Bug 347. Left: a fork that is both created and orphaned after a backup's last round but one. |
| l-23 | journal/chats, docs/chats | Chosen | Tokens are kept for an hour by design, and no promise has an unfinished answer in the chat. Only a writer can store it there, and the route is dead. A page that shows it rescues it, and `tokenTtlSeconds` sets the hour. |
| l-24 | journal/bug-45, docs/feed | Chosen | A pipe tells what was read, and not what was done with it. A program that must lose nothing commits for itself, with `work`. |
| l-25 | docs/protocol, journal/benchmark-runs | Chosen | Those producers drop what the server has refused, and it had acknowledged none of it. The conformance run shows that the documented recipes lose nothing through refusals and a kill. |
| l-26 | docs/log-buckets | Chosen | None is a default. A write that such a store forgets is now reported by the witness; its bytes are gone, which is what these options trade |
| w-1 | journal/bug-231, docs/clients | Fixed | Bug 297, in all clients. A caller's own numbers and 0.1.0's offsets still fit any stream. |
| w-2 | journal/bug-208, journal/eras-for-copies, journal/bug-279 | Open | Bug 208. Fixed for a bucket whose objects were written again. Open for snapshots, after an attempt that its journal entry records. |
| w-3 | docs/promises, journal/bug-02, journal/restored-logs, journal/database-failover, journal/marks-off-the-failover | Open | Bug 2's two cases are fixed: on real nodes, neither a restored database nor a former primary gives a stale read. A VM that is rolled back, or frozen with its uptime, was not tried. docs/promises.md assumes that uptime runs on. |
| w-4 | journal/bug-27-missing-volume | Fixed | Bug 304. Only a node without any flag, and without a `freshet-data/`, begins a cluster: that is the README's first start. |
| w-5 | journal/bug-271, journal/bug-225 | Fixed | Bug 303. Streams under an erasure that failed still count as erased, by choice. |
| w-6 | journal/eras-for-copies | Open | Bug 463. Fixed for whole restores, with an expected failure for other copies. |
| w-7 | journal/bug-290 | Chosen | No bounded memory of deletions can answer exactly, and a purge must forget names. The refusal stores nothing, and the clients look up again. An `appendAll` that waits now creates its stream first (443). |
| w-8 | journal/bug-211 | Open | Bug 211, the safe side of bug 1. Its entry shows why no fix is possible. |
| w-9 | journal/bug-01 | Fixed | Bug 513 |
| w-10 | docs/recovering | Chosen | These are the lost changes themselves. It takes the operator's `accept-loss`, which docs/recovering.md spells out, and a restored object loses nothing. Read, and not tried again. |
| w-11 | docs/clients | Chosen | A repeat without producer headers is byte for byte a new append. A later stream of a name is another stream, and `Freshet-Last-Deletion` keeps a retry out of it. Freshet's clients send both. |
| w-12 | journal/bug-270 | Fixed | Bug 348. The empty stream answers 503 until the next run fills it. |
| w-13 | docs/feed | Chosen | A worker may outlast its lease. The cookbook's loader now withstands that (bug 323), and the other recipes were read for it. |
| w-14 | journal/bug-199 | Chosen | A feed promises to miss nothing, and may repeat. One page bounds the repeat, and a record's number tells it. |
| w-15 | journal/bug-247, journal/bug-248, docs/protocol | Chosen | The stored bytes are exact. A double is the language's number, the protocol demands that unknown parameters are ignored, HTTP lets a server ignore those headers, and no event of text can carry a CR. |
| w-16 | journal/bug-253, journal/last-seeds | Open | Read, not tried. A notice that comes as plain bytes with a tag, for some keys only, gives the same answers as damage. The report ends with the notice |
| w-17 | journal/bug-224, docs/feed | Open | By reading, a warehouse keeps a deleted stream's records after an export of 0.1.0 and a forgotten deletion. Not reproduced. |
| w-18 | journal/bug-292, journal/promise-check | Fixed | It is [bug 800](bug-800-fenced-producer-got-unknown.md). |
| w-19 | journal/feeding-a-warehouse, docs/tenants | Chosen | The manual promises the gauge only for groups that a node has served, and `POST /v1/feed/status` answers for any. Usage errs only in the tenant's favour. Read, and not tried. |
| s-1 | docs/backups, journal/bug-225, journal/bug-271 | Open | Bug 361 is fixed. Where no record is at hand, the operator must give `--without-original`. Bugs 497 and 512 are what is left. |
| s-2 | journal/rerunning-the-reproducers, docs/erasure | Open | 362 and 365 are fixed. The late upload is bug 314, after which its node now repeats the purge. |
| s-3 | journal/bug-207 | Fixed | Bug 207, for a move, a restore and the rebuild of a copy. |
| s-4 | journal/bug-107 | Open | Bug 107. Erasures name the forks whose ancestors' names are lost. Open, with an expected failure, for a fork of 0.1.0 that has lost its whole lineage. |
| s-5 | journal/bug-234 | Open | By reading, only a step of the upgrade keeps 0.1.0's subscriptions from telling names after their key's retirement. Not reproduced. |
| s-6 | journal/bug-290 | Chosen | A late append without a condition looks like a new one, which must succeed. Conditional appends are fenced. |
| s-7 | docs/tenants, journal/bug-36, docs/recovering | Open | Fixed for a paused node (417), not for one that is cut off |
| s-8 | journal/bug-235, journal/promise-check | Open | Reproduced where the only clock is slow: bug 526. Four live reads ended with their token although their owner was paused. Busy nodes were not tried. |
| s-9 | journal/bug-239, journal/bug-237 | Chosen | An operator may have chosen those modes, and a fork holds its own writer's records. |
| s-10 | docs/clients, journal/client-batches-and-routes | Chosen | Every client now checks an address before it gives that a token (318, 319). Over plain HTTP an impostor can relay any check to a real node, so only TLS stops one. |
| s-11 | docs/promises, docs/recovering | Open | Bug 12. Two whole copies share nothing by which one could fence the other. No trial was made. |
| s-12 | docs/security, journal/bug-31, journal/panics | Open | The scripts of bugs 28 to 37 find no harm, and in a small `chaos noisy-neighbour` no other tenant's request failed. Five subjects together tripled the others' p99. Nothing limits an address or the number of subjects, as docs/security.md says. |
| s-13 | docs/erasure, journal/bug-225, docs/security | Chosen | docs/erasure.md and docs/security.md state these limits. No trial was made. |
| c-1 | journal/real-faults | Open | Bug 339, with an expected failure. A model shows that a fix needs the store to overrule the database in recoveries too. |
| c-2 | journal/serving-before-the-checkpoint | Open | Bug 467, with an expected failure: 53 deaths |
| c-3 | journal/quarantine | Open | By reading. No such data is known, and tables are checksummed and fuzzed. To declare each read in SQL first would stop reads in an outage of the database |
| c-4 | journal/packs, journal/a-year-of-history, journal/growth, journal/tokens | Open | Not measured. The compaction's part is a known issue |
| c-5 | docs/commit-protocol | Open | Bug 310: its journal entry shows that the stop cannot be avoided |
| c-6 | docs/recovering, journal/listing-a-sealed-ring | Open | Bug 56's floor: an object that answers 500 may come back, so only an operator can give it up. The status names it after 10 s, and a salvage ends with nothing lost |
| c-7 | journal/bug-245, docs/erasure | Chosen | By reading. Each 503 ends with its cause, and an erasure that went ahead could miss forks. Restarts that outrun one shard's walk are such a cause |
| c-8 | journal/bug-259 | Chosen | Such a runtime drops a request's calls when it ends, and a shared producer's records must wait for those to keep their order. Nothing is acknowledged falsely. A producer in each request works. It was not run again. |
| c-9 | journal/bug-201, journal/bug-215 | Open | Bug 514, with an expected failure: 256 unacknowledged streams hold up a subscription's others. No time is promised on a very slow store. |
| c-10 | journal/bug-246, journal/feeding-a-warehouse | Fixed | The doubling pauses end it: `a_worker_whose_share_is_due_waits_for_its_changes_before_it_takes_more`. A worker that never commits a change keeps its share, since two would otherwise handle one stream. |
| c-11 | journal/copies | Fixed | The stop is right, since a wrong bucket looks the same. A test shows that `rebuild --replace` ends it with nothing lost, and the error now says so |
| c-12 | journal/bug-244, journal/credentials-and-full-disks | Chosen | By reading. A prune must write its note before it deletes, or a running backup loses objects. It works once any file has been removed |
| u-1 | journal/bug-62 | Open | Bug 62: fixed on a real node for clients that heed `Retry-After`. For the others the journal has the floor. |
| u-2 | journal/promise-check, journal/starved-uploads | Fixed | Bug 260. A real node stores over 18,800 of 19,000 a second from the end of the cause on. |
| u-3 | journal/bug-81 | Open | Bug 81, with an expected failure. Six attempts failed; its floor is one delivery of the WAL. |
| u-4 | journal/bug-61, journal/promise-check | Open | Bug 61. Its journal has the floor, a failed attempt, and a test that the delay ends once the node is back. |
| u-5 | journal/slow-partition | Open | Bug 294. Its seals are fixed. The late failover was reproduced on real nodes, and is a known issue without an expected failure. |
| u-6 | journal/bug-70, journal/bug-71 | Open | Bugs 70 and 71. No new attempt was made. |
| u-7 | journal/bug-189 | Fixed | Bug 189: a long WAL has only as many new owners as its load needs. |
| u-8 | journal/bug-129 | Open | Bug 129's floor: ten round trips by count, where the system takes 16 to 28, and over 36 in a few seeds. Calls no longer time out in their queue. Served within about 4 s once the database is quick. |
| u-9 | journal/bug-136 | Open | Bug 136's floor: the system takes the eight round trips that the protocol has, and a test bounds them. |
| u-10 | docs/benchmarks, journal/the-target-on-many-machines | Open | Neither reproduced nor ruled out: that load needs dozens of machines, and one shared machine was at hand. |
| u-11 | docs/benchmarks, journal/bug-210 | Open | By reading, the wait is the lease of 7 s that bug 115's fix needs, and stays within the promised 10 s. The small scenario passes. The full one, which missed its 4 s, was not run again. |
| u-12 | journal/the-target-on-many-machines | Open | The direct clients are a known issue. The small `failure-at-peak` passes, with its slow node. The flapping and the splits were seen on many machines, and were not tried again. |
| u-13 | journal/throttled-at-random | Open | Bug 293. The slow appends have an expected failure. The timeout did not show in over 50 seeds. |
| u-14 | journal/bug-67 | Open | Bug 67. Its journal shows that no schedule keeps both promises. |
| u-15 | journal/proving-uploads | Open | The known issue of slow listings, which is the price of bug 26's fix. Not tried again |
| u-16 | journal/eras-for-copies | Open | A known issue without a test: the scan is the price of refusing a copy's later offsets. No fix tried. |
| u-17 | journal/bug-291 | Open | Read, and not run again. The appends took at most 2 s just after throttling, when P39 lets them wait. The cause is untraced. |
| u-18 | docs/promises, journal/a-thousand-nodes | Open | Not reproduced: it needs over 500 nodes, which one machine cannot run. |
| u-19 | docs/promises | Chosen | By reading. The database decides who owns what, and the store holds every record, so no safe failover or append exists without them. |
| u-20 | docs/batch, journal/benchmark-runs | Chosen | Reproduced: with one node paused, a batch took 2.1 s, where its healthy streams alone took 0.2 s. A call has one answer, as docs/batch.md says. Large records were not tried. |
| u-21 | journal/pacing-that-never-ended | Open | Since bug 260's fix, a node catches up under `bench steady`. `bench target`, with its batches and replays, was not run again. |
| x-1 | docs/benchmarks, journal/benchmark-runs | Open | Bug 394: the wait is untraced, and has no test. The seals were a mistake of the lab, which is mended. |
| x-2 | journal/the-target-on-many-machines | Open | As u-10. A cause in the code is still not ruled out. |
| x-3 | journal/rerunning-the-reproducers | Ruled out | The full `chaos partition` with one bucket passed at `9f828315`, in one run with spare cores. No stream was away for over 2.5 s. The failed run had a load average of 50 to 150. |
| x-4 | journal/promise-check, journal/benchmark-runs | Open | The full `chaos epoch-burst` ended and passed at `9f828315`, with a longest wait of 1.1 s. The other runs were not repeated. |
| x-5 | journal/promise-check | Open | Bug 367 |
| x-6 | journal/rerunning-the-reproducers | Ruled out | All four passed at `9f828315`, in one run each with spare cores and one bucket. Three log buckets were not tried again. |
| x-7 | journal/bug-264 | Open | Three small losses of power on one node were clean (journal of bug 264). Not repeated at its own size. |
| x-8 | journal/last-seeds, journal/unsettled-fault-tests | Open | Those seeds need their old commits, and were not replayed. No failure of their kinds came in 21,000 fresh seeds; see journal/last-seeds |
| x-9 | journal/last-seeds | Open | As x-8 |
| x-10 | journal/the-target-on-many-machines, journal/wal-rings | Open | Not reproduced: the longest of 32,365 calls to three nodes took 0.45 s. That load was light, on one machine and without log buckets, so it rules nothing out. |
| x-11 |  | Open | Neither report has a log, a seed or a script from which to reproduce it. In the small `failure-at-peak`, no wait passed its limit. |
| x-12 | journal/rebuild, journal/damaged-logs | Ruled out | By two trials, in crates/node/tests/cluster/late_objects.rs. Lost keys show until all but one are back, and no WAL is swept before every shard has a later root |
| x-13 | journal/promise-check, journal/store-congestion, journal/admission, journal/many-nodes-at-once | Open | Not reproduced: the small `short-store` and `many-nodes` sealed no healthy node, and read everything back. Their full sizes and the erasures under faults were not run again. |
| x-14 | journal/promise-check | Fixed | Bug 469 |
| x-15 |  | Open | The producers and the throttling fix withstood one independent run, and the restore's fix gave bug 512. The profile-guided binary is untried. |
| x-16 | docs/stores, journal/cluster-version | Open | No real provider, Docker engine or pod was at hand. Two real releases have since run together |
| x-17 |  | Open | Tried once on real nodes: moving a third of 50,000 streams added 9 kB to 6 MB of objects (B12), and fifty times the streams took a dump of the database from 14 to 34 kB (O2, in part). F5 and F8 held. P23, P32 and the partial checks were not tried. |
| t-1 | 361a2123, 5f3c6333 | Fixed | No short read is allowed, at both distances, for 500 and 403 |
| t-2 | 5f3c6333 | Fixed | A lost key with late blanks holds again, with a witness. An emptied bucket with a window of 2 and two batches passed, in 8,218,862 states |
| t-3 | 2d625348 | Fixed | Both faults are injected, and an open slot needs a harmed WAL or a silent key |
| t-4 | 0dfade82 | Fixed | No wait before copies are counted, and they are counted during the spell too |
| t-5 | df51865c | Fixed | No wait before copies are counted, and they are counted during the spell too |
| t-6 | 4e44ab00, 682577e1 | Fixed | A second test demands the promised 10 s, and is expected to fail. |
| t-7 | 66cd5717 | Fixed | The test is back, and passes. |
| t-8 | 6d3d40b3, 7b4e8594 | Fixed | The wider case has tests again: serve/missing_data.rs, one of them an expected failure. |
| t-9 | 85cb41db, d51c0d23 | Fixed | Bug 294's seals are fixed. Both tests must pass again, and the one that allowed 2 seals in 8 is gone. |
| t-10 | 361a2123, 382acad7 | Fixed | Strict again wherever a witness answers. A writer that reaches none is l-1, and has an expected failure |
| t-11 | 361a2123 | Fixed | A test swaps the bucket for reads and fences again |
| t-12 | c091a3ad | Fixed | `failure-at-peak --variant store-cut --log-stores 3` has the fault. |
| t-13 | ba2e2c8f | Fixed | The old test pinned a delay that rings do not need. Its stand-in allows 2,400 PUTs, and not 6,000. |
| t-14 | 05cdcbac, 82719519 | Fixed | 340 ms is demanded again, of the mean of three runs. |
| t-15 | ac018eea | Open | Goes with bug 367, whose proof an independent check has refused. |
| t-16 | 5bf766f4, ea6f14de, 7a656ade | Open | Its excuse hides bug 367. |
| t-17 | dfeafb47 | Open | Bug 367's fix allows stricter checks of later records. They have not been made. |
| t-18 | fa9658cc, d51c0d23 | Ruled out | As strict: a busier seed must meet every limit. The earlier loosenings are bug 71's expected failures. |
| t-19 | e70fe71b | Ruled out | The same load and limits. A store that takes seconds is bug 136. |
| t-20 | dc56a9ef | Ruled out | As strict: the request only chooses a victim. |
| t-21 | b0d10802; 441946b3; 2ffeb37e | Ruled out | All three rules were wrong, and their replacements are sound. |
| t-22 | a9295bc2 | Fixed | A test demands under 11 PUTs a second after the first lap. Blanks and second objects are a chosen cost. |
| t-23 | a87a300a, 6cfe6982, d8a4e2a0 | Open | The collapse of single appends was bug 260, which is fixed. No test starts all replays at once on cold caches. |
| t-24 | 0dfade82; 92814e16; f98561df | Ruled out | All three set-ups were wrong, and the assertions are the same. |
| t-25 | e984f00d; 0b5d893f | Fixed | The test asserts its fault again, and 10 s. The skipped reply passes only between peers. |
| t-26 | 1dd8ab47; 9d57bfed | Ruled out | Both were put back, and are as strict. |
| t-27 | - | Open | Bug 477, now fixed, is one cause of the peak tests' failures. The other three tests stay unexplained. |
