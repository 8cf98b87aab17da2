# What the fixes of the bugs cost

`070fa5e`, against `c7336920`, which has the fixes of most bugs up to 110. Both were built with the `release` profile on an otherwise idle
machine (32 cores of an AMD EPYC), and run alternately, three times each. Each used its own `freshet-lab`, and the later one has longer, scattered names.

| Three nodes | | Before | After |
|---|---|---|---|
| `bench steady --warm-up 3s --duration 15s -- --threads 2` | Delivery p50, ms | 90, 91, 89 | **175, 176, 175** |
| | p99, ms | 150, 155, 155 | **264, 262, 260** |
| | CPU-seconds per million appends | 131, 127, 115 | 127, 115, 128 |
| | PUTs and GETs a second | 153 and 8 | 154 and 87 |
| | Requests, a month | $1,987 to $2,000 | $2,075 to $2,086 |
| The same with `--rate 93750 --tailers 112500 --streams 750000 --workers 8 -- --threads 4` | Delivery p50, ms | 93, 92, 95 | **181, 183, 180** |
| | p99, ms | 154, 154, 156 | **264, 266, 264** |
| | CPU-seconds per million appends | 74, 78, 74 | 78, 78, 80 |
| | Resident MiB for each node | 466 to 490 | 515 to 555 |
| `bench steady --warm-up 4s --duration 10s --log-stores 3` | Delivery p50, ms | 14, 14, 14 | 19, 19, 19 |
| | p99, ms | 21, 26, 21 | 26, 26, 27 |
| | CPU-seconds per million appends | 299, 313, 280 | 333, 303, 334 |

**An append takes twice as long.** That is the GET after each PUT of [bug 26](bug-26-appends-to-a-swapped-bucket.md), and so are the GETs. The stand-in store
takes as long for a GET as for a PUT. CPU differs by about as much as the runs do, and under the heavy load a node holds an eighth more memory.

Creates, failovers and backups were not compared here. Each bug's entry says what is known of its own cost.

## The later fixes

`d01da9af`, against `64e2e19d`, which has the fixes up to bug 151 and a first form of [bug 152](bug-152-confirmations-swamped-a-store.md)'s. They were run in the same way, on a machine of the same kind.

| Three nodes | | Before | After |
|---|---|---|---|
| `bench steady --warm-up 3s --duration 15s -- --threads 2` | Delivery p50, ms | 174, 175, 173 | **203, 202, 205** |
| | p99, ms | 260, 257, 262 | 273, 270, 274 |
| | CPU-seconds per million appends | 109, 125, 123 | 120, 125, 139 |
| | PUTs and GETs a second | 153 and 86 | 235 and 305 |
| | Requests, a month | $2,073 to $2,080 | **$3,358 to $3,366** |
| `bench steady --warm-up 4s --duration 10s --log-stores 3` | Delivery p50, ms | 19, 19, 19 | **33, 33, 33** |
| | p99, ms | 26, 27, 26 | 43, 44, 42 |
| | CPU-seconds per million appends | 282, 328, 305 | **405, 404, 382** |
| | Requests to the log buckets, a month | $5,492 to $5,501 | **$10,479 to $10,528** |

The requests are the receipts of [bug 25](bug-25-lost-end-of-a-wal.md) and the read-backs of bug 26. The look-up that [bug 46](bug-46-retry-undid-an-erasure.md) added to Freshet's producers was not measured.

## The fixes up to bug 190

`8f969802`, against `f10c2041`, in the same way. CPU is higher for both than in the table above, for a reason that was not found, so compare it only within this one.

| Three nodes | | Before | After |
|---|---|---|---|
| `bench steady --warm-up 3s --duration 15s -- --threads 2` | Delivery p50, ms | 203, 206, 204 | 205, 206, 205 |
| | p99, ms | 273, 280, 278 | 274, 275, 275 |
| | CPU-seconds per million appends | 204, 217, 198 | 195, 204, 206 |
| | Requests, a month | $3,356 to $3,372 | $3,388 to $3,404 |
| `bench steady --warm-up 4s --duration 10s --log-stores 3` | Delivery p50, ms | 34, 36, 35 | 35, 36, 36 |
| | p99, ms | 44, 49, 48 | 46, 51, 48 |
| | CPU-seconds per million appends | 476, 585, 547 | 546, 607, 578 |
| | Requests to the log buckets, a month | $10,430 to $10,491 | $10,387 to $10,452 |
| | Requests to the main store, a month | $55 to $58 | **$168 to $174** |

Latency has not changed. With log buckets, CPU was higher in each pair of runs, though by less than the runs differ. The added requests are probably the progress reports of [bug 7](bug-07-long-gaps.md).

## The fixes up to bug 212

`6e0a63c6`, against `43d61633`, in the same way. Compare CPU only within this table.

| Three nodes | | Before | After |
|---|---|---|---|
| `bench steady --warm-up 3s --duration 15s -- --threads 2` | Delivery p50, ms | 203, 204, 203 | 202, 201, 203 |
| | p99, ms | 270, 271, 271 | 274, 271, 273 |
| | CPU-seconds per million appends | 144, 139, 143 | 140, 130, 143 |
| | Requests, a month | $3,393 to $3,419 | $3,402 to $3,419 |
| `bench steady --warm-up 4s --duration 10s --log-stores 3` | Delivery p50, ms | 33, 33, 33 | 33, 33, 33 |
| | p99, ms | 42, 45, 41 | 42, 41, 42 |
| | CPU-seconds per million appends | 395, 395, 366 | 383, 376, 381 |
| | Requests to the log buckets, a month | $10,504 to $10,559 | $10,520 to $10,535 |

Nothing differs by more than the runs do. These loads have no forks, deadlines or subscriptions, whose costs are stated in their bugs' entries and were not measured.

## The fixes up to bug 226

`af824904`, against `258646fc`, in the same way.

| Three nodes | | Before | After |
|---|---|---|---|
| `bench steady --warm-up 3s --duration 15s -- --threads 2` | Delivery p50, ms | 205, 203, 203 | 202, 200, 203 |
| | p99, ms | 273, 272, 273 | 271, 267, 274 |
| | CPU-seconds per million appends | 125, 133, 132 | 125, 129, 138 |
| `bench steady --warm-up 4s --duration 10s --log-stores 3` | Delivery p50, ms | 32, 32, 33 | 33, 32, 33 |
| | p99, ms | 41, 40, 43 | 43, 40, 41 |
| | CPU-seconds per million appends | 362, 349, 395 | 358, 357, 401 |

Nothing differs by more than the runs do. After a stall of the store, [bug 221's fix](bug-221-stuck-confirmations-went-unseen.md) does cost latency.
