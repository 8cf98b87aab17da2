# Bug 880: a rolling deploy overloads the new writers of a large cluster

**Open,** and probably a regression from 0.4.0. It has no test, since it has shown only on [80 machines](../measurements/the-briefs-load-after-0-4-0.md).

**How it showed.** A quarter of the nodes got SIGTERM every 15 s, under 250,000 appends a second. Each row is one run.

| Build | Streams | Writers before; after | The worst second's p99 | The longest wait |
|---|---|---|---|---|
| 0.4.0 | 40 million, just seeded | Not recorded, and 18 in a like run; 63 | 0.9 s | 1.4 s |
| `d3537290` | 42 million, after a restart | 15; 15 | 1.5 s | 2.3 s |
| `d3537290` | 52 million, after five restarts | 9; not recorded | **11.9 s** | **21.6 s,** and stock producers gave up 37 unacknowledged records |
| An earlier build | 2 million | 9; 9 | 2.0 s | |

**Likely cause.** Nine writers carry 28,000 appends a second each, and [one standby takes all of a leaving writer's](../decisions/any-share-of-the-nodes.md). Its streams are cold, and in the bad run its CPU was full.
It then counted as slow and gave shards away, to nodes where they were cold again. The slowest appends spent 1.7 s in `load` and 0.9 in `hold`.
0.4.0 keeps twice the writers, and adds more in a deploy.

The age of the data may matter as much. On the third row's data, 0.4.0 once had a p99 of 4.6 s, 40 to 70 s into a load that followed a restart. The two causes were not separated.

**To try.** `24255707` gives a writer with over 20,000 requests a second two successors. It was taken back unmeasured. A slower handoff is no remedy while a drain must end in 20 s.
Cheaper cold loads would also mend the restart with survivors.
