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
