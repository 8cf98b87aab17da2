# Bug 61: a failover's backlog delays healthy streams and their tails (partly open)

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it shows.** Three nodes of one thread lose one. At 60% of their CPU, long-polls got acknowledged records of healthy owners up to 4.9 s
late, and at 85% up to 9.7 s. Appends to streams that never moved waited up to 6 s. [P3](../../docs/promises.md) allows a tail 2 s.

**Causes.** The calls that were held during the failover were all sent at once, and everything else queued behind them. And once a link was backlogged, its
pacer halved its window in every slow round. A busy owner's rounds are slow however little it is sent, so the window fell to one call, and healthy streams waited up to 6 s in the relay.

**Fix.** The held changes of shards that have moved leave through [a delay line](../../crates/relay/src/calls/catch_up.rs). The first second of them goes at once, and
the rest at 1.1 times the pace at which they came, or twice that pace while the tenant has no queue for CPU. Later changes to those shards join the line, so their order
is kept. The delay never grows, and is at most 7 s, so the line refuses nothing. Reads, batch calls and clients that give up pass it. Slow rounds no longer shrink a window below 64 KiB.

**Cost.** The streams that moved are back to their usual latency later: after as long again as the outage on idle nodes with many calls, and ten times as long on saturated ones.

**Tests.** The line and the pacer's floor each have a unit test. In [the simulation](../../testing/sim/src/peak/known_issues.rs),
`a_failovers_backlog_delays_no_healthy_stream_and_no_reader_of_one_by_two_seconds` is still expected to fail. An outage of the database holds a failover up for 12 s. These are the longest waits, for each of 4 to 20 seeds:

| Requests a second for each of three nodes | Without the line | With it |
|---|---|---|
| 110, or 60% of their CPU | 1.4 to 2.9 s | 0.7 to 1.5 s; on a later commit, one seed had just over 2 s |
| 120 | 1.7 to 5.3 s | Under 2 s, but for one seed of 20 with 2.1 s |
| 150, or 77%, as in the test | 7.8 to 10 s | 2.8 to 6.9 s before the pacer was fixed, and still over 2 s |

These figures leave out the appends to streams that had moved, which must follow those streams' held appends. The test counts them, as it always has: a review found that leaving them out made it looser.

**Still open.** At 150 the simulated survivors are saturated without any backlog. A prompt failover gives waits of 1.1 to 2.6 s, and a line that releases nothing gives 1.3 to 2.7 s.

Measured again once [calls flew together](../decisions/calls-fly-together.md), the survivors were 97% busy throughout the test. These are the longest waits in six seeds:

| | Seconds |
|---|---|
| As it is | 7.2, 7.5, 7.8, 8.0, 8.1, 8.4 |
| Without the line | 6.3, 7.0, 7.6, 8.6, 9.4, 9.8 |
| Without the outage of the database, and so with hardly a backlog | 1.4, 2.2, 2.3, 3.4, 3.8, 4.9 |

The last row fails too, so no order of working off the backlog can pass the test. The survivors need CPU to spare, and half of a simulated request's cost or so is a constant that no change to the node lowers.

**Real nodes have not confirmed the fix.** Three, in the `dev` profile, had 19,000 appends a second and a third of the usual streams. Before the fix, a kill after an outage of the
database kept healthy streams for 3.4 s and tails for 3.7 s. With the line that was 1.8 and 0.8 s, but the nodes were at 50% of their CPU before it, and not at 94%. In another run with the line,
other programs took half of the nodes' cores, and tails were up to 16 s late.

**Double faults.** At `5316ee4e`, three nodes of one thread had 15,000 appends a second and 12,000 tails. Other programs took half of their cores, at a load average of 80 to 130, and the generator's cores were full too.
A single kill or pause kept streams away for at most 3.5 s. When a node died and then its sealer, both were recovered within 2 s. Yet healthy streams waited 9.2 s, tails 8.4 s, and one stream of the generator 16.9 s.
The survivor had all of the shards on half of a core, which is the likely cause; it was not traced. At a load average of about 50 the same fault took 4.9 s at `0dfade82`, and 5.7 s at `db75a769`, in one run each.

**What failed.** A line that stands still while the node is busy gave 1.3 to 3.3 s at 150, with strays of 6 s. But its calls then reach their deadlines and are refused, and under a lasting load it never ends.

**At `ac9b6553`** the test's first seed still has a wait of 7.9 s, where 2 s is allowed.

**The floor.** The failover is held up for at least 12 s, in which the lost node's streams get 150 requests a second. Those 1,800 took 0.77 of a core before, and so need 9 core-seconds. Two survivors that are 97% busy have 0.06 of a core to spare, so this
takes them 150 s. Until a third core is back, some requests must therefore wait for seconds, or be refused. That need not be those of healthy streams: the line that stands still tried to choose so, and failed as described above.

`a_failovers_backlog_is_gone_soon_after_the_lost_node_is_back` has the same faults and load, and passes: 30 s after the node is back, the p99 is under 2 s.
