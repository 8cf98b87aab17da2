# A storm spares the patient connections

**Status:** in use.

**Decision.** [A storm](the-door.md#storms-of-retries) spares a connection that has cancelled no more than one request in 16, if it is older than the storm, has lasted 5 s, or has sent a long `Prefer: wait`, as Freshet's clients do.
That is close to the rule of 0.3.0. The other connections have a backlog of their own, which takes turns with that of the patient ones. In one line, they would get nothing while the patient clients' requests were over a second old.

## The problem

A storm sent `GOAWAY` to all of a tenant's busy HTTP/2 connections. In `freshet-lab chaos bursts`, the impatient third of the clients so got the stock producers refused too.

## Measurements

One node of one thread got 150,000 appends a second for 20 s from clients that give up after 3 s, and 15,000 from patient ones on 32 connections, all of one tenant. Pairs ran side by side on a machine that was compiling, and changed cores each time.

| | 0.3.0 | `d9c80115` | Now |
|---|---|---|---|
| Patient appends stored a second | 6,800 | 12,000; 12,600 | 14,600; 13,600; 14,800 |
| Their requests refused a second, in the second half | 13 | 19,400; 23,900 | 0; 0; 0 |
| Their median wait then, ms | 8,700 | 1,400; 1,900 | 199; 210; 286 |
| Impatient appends stored a second | 6,000 | 42,700; 43,400 | 42,800; **32,500; 29,300** |

With patient clients alone, offered 240,000, the node stored 47,200 and 67,200 a second, against 66,000 and 41,400 before. So the machine's noise is as large as any of these differences in the total, and a loss of a tenth cannot be ruled out.
[Ties](tying-late-changes.md) were about 1% of a profile there. No answer was wrong.

`freshet-lab chaos bursts --idle-streams-per-node 0` ran on four cores. It offers twice the capacity that it has found, so the rates differ. **All three builds miss its targets.** Two more runs were spoiled: one of 0.3.0, whose generator was 13 s behind, and one of `noisy-neighbour` by a wrong flag.

| In the long burst, or over the run | 0.3.0 | `d9c80115` | Now |
|---|---|---|---|
| Thousands offered a second | 111 | 81; 101 | 109; 134 |
| Thousands stored | 41 | 50; 52 | 40; 54 |
| The longest that an ordinary stock producer was away, s | 58 | 15; 16 | **34;** 14 |
| Their records that were dropped | 400 | 0; 0 | 0; 0 |
| The longest that an impatient client was away, s | 97 | 22; 20 | **61; 66** |
| Ordinary requests that timed out, thousands | 1 | 26; 20 | **157; 165** |
| The longest that a tail was late, s | 72 | 14; 10 | **25; 42** |

So it is better than 0.3.0 but for the timeouts, where that refused instead. **It is worse than the build before it,** which was offered a quarter less. That may be the whole cause, or the patient backlog may fill the owners' windows, so that the impatient clients' fresh requests go stale there. It was not traced.
The next step is this scenario at equal rates.

In `noisy-neighbour --idle-streams-per-node 20000`, one run each, the others' worst p99 was 1.4 times the quiet one at 9,800 appends a second, and none of their requests failed. With 0.3.0 it was 3.1 times at 2,800, and 50 failed.

## What failed

The first design judged every connection by its own cancellations alone, so that a patient pool could grow in a storm. A refused connection stayed open, to keep its history: its heads were skimmed for HPACK's sake, and got `REFUSED_STREAM`.
It is `ba126980`.

On one node with impatient clients alone, it stored 43,600 and 37,000 appends a second, against 43,900 and 45,700 with `GOAWAY`. But the lab's clients leave a connection that fails them, and so does the Rust client.
Each new connection was then innocent for 3 s. In `bursts` the impatient clients timed out 217,000 times against 26,000, and their streams were away for 56 s against 22. The chosen design turned out little better there, so that may have had another cause.
`producers_that_time_out_and_heed_retry_after_work_off_their_backlog` failed too. The wrong guess was that a client stays where it is refused.

## What is left

A patient pool that sends no `Prefer` can have the connections refused that it opens during a storm. A gateway's connection is judged as a whole.
