# The inventory

The review of `72a49042` listed every failure that the journal, the documents or the tests admit: losses (l), wrong answers (w), leaks (s), crashes and hangs (c), late answers (u), untraced failures (x) and loosened tests (t).
A row is open until it has been fixed, ruled out, or shown to be harmless.

| Row | Recorded in | Verdict | Reason |
|---|---|---|---|
| l-1 | journal/bug-25, journal/unsettled-fault-tests | Open | Not examined yet |
| l-2 | journal/listing-a-sealed-ring, journal/bug-73 | Open | Bug 7, with two expected failures |
| l-3 | journal/listing-a-sealed-ring | Fixed | Bug 308 |
| l-4 | journal/listing-a-sealed-ring | Open | Bug 7, with two expected failures |
| l-5 | docs/commit-protocol, journal/sealing-model | Open | Bug 309, with an expected failure for one bucket; the model's counterexamples show the rest |
| l-6 | docs/commit-protocol | Open | Bug 309, with an expected failure for one bucket; the model's counterexamples show the rest |
| l-7 | journal/listing-a-sealed-ring, journal/sealing-a-ring | Open | Not looked at; most need the witness |
| l-8 | journal/bug-277, docs/promises | Fixed | Bug 307 |
| l-9 | journal/bug-26 | Open | Not looked at; most need the witness |
| l-10 | journal/bug-12, journal/bug-40 | Open | Not examined yet |
| l-11 | journal/the-target-on-many-machines, journal/ttl-and-tails | Fixed | Bug 311. Not seen by an owner: refusals at a relay or by a tenant's limit. |
| l-12 | journal/bug-27-tailed-stream | Open | Not examined yet |
| l-13 | journal/ttl-and-tails | Fixed | Bug 315 |
| l-14 | journal/bug-23 | Open | Not dealt with |
| l-15 | journal/bug-01 | Open | Not examined yet |
| l-16 | journal/bug-94 | Open | Not examined yet |
| l-17 | journal/proving-uploads, journal/bug-154 | Open | Bug 359 |
| l-18 | journal/bug-13, docs/commit-protocol, docs/stores | Open | Bug 358; a fix has been tried |
| l-19 | journal/conditional-replacement | Open | Not examined yet |
| l-20 | journal/bug-82, journal/bug-115, docs/erasure | Open | A node refuses what it held through a pause of 8 s (370). Shorter pauses and proxies' queues remain for plain HTTP. |
| l-21 | docs/recovering | Open | Bug 302 |
| l-22 | journal/bug-20 | Fixed | Bug 347. Left: a fork that is both created and orphaned after a backup's last round but one. |
| l-23 | journal/chats, docs/chats | Open | Unchanged: a dead route's partial answer still needs a page to rescue it. |
| l-24 | journal/bug-45, docs/feed | Open | Not examined yet |
| l-25 | docs/protocol, journal/benchmark-runs | Open | Not examined yet |
| l-26 | docs/log-buckets | Open | Not examined yet |
| w-1 | journal/bug-231, docs/clients | Fixed | Bug 297, in all clients. A caller's own numbers and 0.1.0's offsets still fit any stream. |
| w-2 | journal/bug-208, journal/eras-for-copies, journal/bug-279 | Open | Not examined yet |
| w-3 | docs/promises, journal/bug-02, journal/restored-logs, journal/database-failover, journal/marks-off-the-failover | Open | Not examined yet |
| w-4 | journal/bug-27-missing-volume | Open | Fixed for an empty `freshet-data/`, the package, the image and the chart (bug 304). Open, with an expected failure, for a bare node on PostgreSQL. |
| w-5 | journal/bug-271, journal/bug-225 | Open | Bug 303, with an expected failure. No fix tried. |
| w-6 | journal/eras-for-copies | Open | Seen once in [the test of whole lives](whole-lives.md) |
| w-7 | journal/bug-290 | Open | Unchanged. It can now also end an `appendAll` that waits over five minutes for the first value of a new stream (320). |
| w-8 | journal/bug-211 | Open | Not examined yet |
| w-9 | journal/bug-01 | Open | Not examined yet |
| w-10 | docs/recovering | Open | Not examined yet |
| w-11 | docs/clients | Open | Not examined yet |
| w-12 | journal/bug-270 | Fixed | Bug 348. The empty stream answers 503 until the next run fills it. |
| w-13 | docs/feed | Chosen | A worker may outlast its lease. The cookbook's loader now withstands that (bug 323), and the other recipes were read for it. |
| w-14 | journal/bug-199 | Open | Not examined yet |
| w-15 | journal/bug-247, journal/bug-248, docs/protocol | Open | Not examined yet |
| w-16 | journal/bug-253, journal/last-seeds | Open | Not examined yet |
| w-17 | journal/bug-224, docs/feed | Open | Repeated records are fixed (bug 306). The omitted deletion was not looked at. |
| w-18 | journal/bug-292, journal/promise-check | Open | Not examined yet |
| w-19 | journal/feeding-a-warehouse, docs/tenants | Open | Not examined yet |
| s-1 | docs/backups, journal/bug-225, journal/bug-271 | Open | Bug 361, with an expected failure for one of its four ways. No fix tried. |
| s-2 | journal/rerunning-the-reproducers, docs/erasure | Open | 362 and 365 are fixed. The late upload is bug 314. |
| s-3 | journal/bug-207 | Open | Not examined yet |
| s-4 | journal/bug-107 | Open | Not examined yet |
| s-5 | journal/bug-234 | Chosen | 313 is fixed. A provider's routine rotation cannot be told from a leak; a revocation ends those subscriptions. |
| s-6 | journal/bug-290 | Open | Not examined yet |
| s-7 | docs/tenants, journal/bug-36, docs/recovering | Open | Fixed for a paused node (417), not for one that is cut off |
| s-8 | journal/bug-235, journal/promise-check | Open | Not examined yet |
| s-9 | journal/bug-239, journal/bug-237 | Open | Not examined yet |
| s-10 | docs/clients, journal/client-batches-and-routes | Open | Not examined yet |
| s-11 | docs/promises, docs/recovering | Open | Not examined yet |
| s-12 | docs/security, journal/bug-31, journal/panics | Open | Not examined yet |
| s-13 | docs/erasure, journal/bug-225, docs/security | Open | Not examined yet |
| c-1 | journal/real-faults | Open | Bug 339, now with an expected failure. |
| c-2 | journal/serving-before-the-checkpoint | Open | Not examined yet |
| c-3 | journal/quarantine | Open | Not examined yet |
| c-4 | journal/packs, journal/a-year-of-history, journal/growth, journal/tokens | Open | Not examined yet |
| c-5 | docs/commit-protocol | Open | Bug 310; the stop is safe |
| c-6 | docs/recovering, journal/listing-a-sealed-ring | Open | Not examined yet |
| c-7 | journal/bug-245, docs/erasure | Open | Not examined yet |
| c-8 | journal/bug-259 | Open | Not examined yet |
| c-9 | journal/bug-201, journal/bug-215 | Open | Not examined yet |
| c-10 | journal/bug-246, journal/feeding-a-warehouse | Open | Not examined yet |
| c-11 | journal/copies | Open | Not examined yet |
| c-12 | journal/bug-244, journal/credentials-and-full-disks | Open | Not examined yet |
| u-1 | journal/bug-62 | Open | Not examined yet |
| u-2 | journal/promise-check, journal/starved-uploads | Open | Bug 260, now with an expected failure. |
| u-3 | journal/bug-81 | Open | Not examined yet |
| u-4 | journal/bug-61, journal/promise-check | Open | Not examined yet |
| u-5 | journal/slow-partition | Open | Not examined yet |
| u-6 | journal/bug-70, journal/bug-71 | Open | Not examined yet |
| u-7 | journal/bug-189 | Open | Bug 189, now with an expected failure at 10 s. |
| u-8 | journal/bug-129 | Open | Not examined yet |
| u-9 | journal/bug-136 | Open | Not examined yet |
| u-10 | docs/benchmarks, journal/the-target-on-many-machines | Open | Not examined yet |
| u-11 | docs/benchmarks, journal/bug-210 | Open | Not examined yet |
| u-12 | journal/the-target-on-many-machines | Open | Not examined yet |
| u-13 | journal/throttled-at-random | Open | The timeout of bug 293 did not show in over 50 seeds of a rewritten test. Appends are still slow. |
| u-14 | journal/bug-67 | Open | Not examined yet |
| u-15 | journal/proving-uploads | Open | Not examined yet |
| u-16 | journal/eras-for-copies | Open | Not examined yet |
| u-17 | journal/bug-291 | Open | Not examined yet |
| u-18 | docs/promises, journal/a-thousand-nodes | Open | Not examined yet |
| u-19 | docs/promises | Open | Not examined yet |
| u-20 | docs/batch, journal/benchmark-runs | Open | Not examined yet |
| u-21 | journal/pacing-that-never-ended | Open | Not examined yet |
| x-1 | docs/benchmarks, journal/benchmark-runs | Open | Bug 394: untraced, no test. |
| x-2 | journal/the-target-on-many-machines | Open | Not examined yet |
| x-3 | journal/rerunning-the-reproducers | Open | Not examined yet |
| x-4 | journal/promise-check, journal/benchmark-runs | Open | Not examined yet |
| x-5 | journal/promise-check | Open | Bug 367 |
| x-6 | journal/rerunning-the-reproducers | Open | Not examined yet |
| x-7 | journal/bug-264 | Open | Not examined yet |
| x-8 | journal/last-seeds, journal/unsettled-fault-tests | Open | Not examined yet |
| x-9 | journal/last-seeds | Open | Not examined yet |
| x-10 | journal/the-target-on-many-machines, journal/wal-rings | Open | Not examined yet |
| x-11 |  | Open | Not examined yet |
| x-12 | journal/rebuild, journal/damaged-logs | Open | Not examined yet |
| x-13 | journal/promise-check, journal/store-congestion, journal/admission, journal/many-nodes-at-once | Open | Not examined yet |
| x-14 | journal/promise-check | Open | Not examined yet |
| x-15 |  | Open | Not examined yet |
| x-16 | docs/stores, journal/cluster-version | Open | Not examined yet |
| x-17 |  | Open | Not examined yet |
| t-1 | 361a2123, 5f3c6333 | Fixed | No short read is allowed, at both distances, for 500 and 403 |
| t-2 | 5f3c6333 | Open | Not looked at; most need the witness |
| t-3 | 2d625348 | Open | Not looked at; most need the witness |
| t-4 | 0dfade82 | Fixed | No wait before copies are counted, and they are counted during the spell too |
| t-5 | df51865c | Fixed | No wait before copies are counted, and they are counted during the spell too |
| t-6 | 4e44ab00, 682577e1 | Fixed | A second test demands the promised 10 s, and is expected to fail. |
| t-7 | 66cd5717 | Fixed | The test is back, and passes. |
| t-8 | 6d3d40b3, 7b4e8594 | Fixed | The wider case has tests again: serve/missing_data.rs, one of them an expected failure. |
| t-9 | 85cb41db, d51c0d23 | Open | Not examined yet |
| t-10 | 361a2123, 382acad7 | Open | Not looked at; most need the witness |
| t-11 | 361a2123 | Open | Not looked at; most need the witness |
| t-12 | c091a3ad | Open | Not examined yet |
| t-13 | ba2e2c8f | Open | Not examined yet |
| t-14 | 05cdcbac, 82719519 | Open | Not examined yet |
| t-15 | ac018eea | Open | Not examined yet |
| t-16 | 5bf766f4, ea6f14de, 7a656ade | Open | Not examined yet |
| t-17 | dfeafb47 | Open | Not examined yet |
| t-18 | fa9658cc, d51c0d23 | Open | Not examined yet |
| t-19 | e70fe71b | Open | Not examined yet |
| t-20 | dc56a9ef | Open | Not examined yet |
| t-21 | b0d10802; 441946b3; 2ffeb37e | Open | Not examined yet |
| t-22 | a9295bc2 | Open | Not examined yet |
| t-23 | a87a300a, 6cfe6982, d8a4e2a0 | Open | Not examined yet |
| t-24 | 0dfade82; 92814e16; f98561df | Open | Not examined yet |
| t-25 | e984f00d; 0b5d893f | Open | Not examined yet |
| t-26 | 1dd8ab47; 9d57bfed | Open | Not examined yet |
| t-27 | - | Open | Not examined yet |
