# One queue

**Status:** in use. [The backlog](the-backlog.md) replaced the refusals of a full queue.

Decoded appends, creates and live reads wait in one queue for all doors. The data structure is `crates/door/src/queue`, and the doors share it in `crates/http/src/turn/port_queue.rs`.

## The problem

At 2.4 times its capacity, a node of `68a9f1c4` fell from 45,000 appends a second to under 100 with clients that retry, and to a few hundred with deep pipelines. A request passed about 20 mechanisms. Three broke
a producer's order (unread sockets, small backlogs that passed, and refusals), and three repaired it (`gap_wait`, `producer_turn` and pauses of up to 300 s). A prototype that always read, and sorted, did not collapse.

## The decisions

| Question | Chosen | Why not the other |
|---|---|---|
| A queue for each door, or one? | One, of tickets. A request stays at its door, and a door locks the queue once in a turn. | A pool's connections land on different doors, whose queues would differ by seconds. |
| A way round an empty queue? | None | It would be a second path. The queue takes about 2.5% of a node's CPU. |
| Permits from the scheduler? | A budget for each turn: 256 small appends. The scheduler is only told that requests wait. | Its rounds are of 40 appends, and each turn reads and writes every ready socket. A claim would also wait behind one tenant's other handlers. |
| A window of bytes or of calls? | Calls: 16,384 for each thread, for each tenant at each owner | A body takes the same memory wherever it waits. A window for all tenants could be filled by one with slow calls. |
| A request behind a full window | Begins anyway once its owner has served nothing for 8 s | It must get the relay's refusal within the promised 10 s. |
| Does a wait for CPU count towards a call's deadline? | Only its first second | With 1.5 s left, a busy owner's answer comes too late, and the outcome is unknown. |
| An append that its owner refuses for a gap | Goes back into its line, if an earlier append of its producer waits there | Its retry would land behind the producer's later appends. |

Readers have a lane of their own at each owner, so a flood of appends gets only half of the turns beside them.

## What the prototype had hidden

**It had 512 MB, and took 400 bytes for a request.** A node with `--memory 2GiB` has 155 MB for requests, and a parsed append takes about 1 KB. So the queue does fill.
With a `Retry-After` of 1 s, 500,000 appends in flight brought 50,000 refusals a second, and goodput fell from 43,000 to 16,000, and then to 7,000. A refusal costs a third of an append, nearly all of it
for decoding. Two changes followed. The wait grows by half every 250 ms while there is a refusal for every eight requests that begin. And scarce memory goes to the requests that others wait for, and not to those
behind a vacancy.

**One vacancy was not enough.** With records of 60 KB, `an_overload_of_producers_with_many_appends_in_flight_ends_once_its_cause_has` failed at a seed. After the first missing append had come, any later one was admitted,
waited at its owner, and kept the next missing one out of the memory. A vacancy is now a range, and moves up as it is filled. An owner's refusal for a gap leaves one too, while memory is scarce.

**Its clients retried on the same node, with producers.** Otherwise a kept place does not help, and the oldest request is always about to be cancelled. So cancellations make a lane give seven of eight turns to its newest lines.

**It parked raw bytes, for 1.5 µs.** Decoding and cancelling a request costs 5 to 7 µs here. Clients with a backlog of 800,000 and a timeout of 3 s send 222,000 requests a second, so the *reading* fell over 3 s
behind, and no answer came in time. No queue can mend that, and [the door](the-door.md) now refuses such backlogs unread.

**Batch calls** wait in the scheduler, as before. They were refused after 8 s, which put them out of order: 184,000 items a second were refused for 130,000 stored. Now only a client that gives up is refused, and
a call waits before it is decoded.

## Holding connections back

`chaos bursts --size small` refused 46 stock appends for memory, where 0.3.0 left them in their sockets. So `698267e9` stopped reading a connection with
over 64 requests in the queue once the pool was 5/8 full, and read such connections again one by one.

With five appends in flight over a pool of connections, goodput fell from 43,000 a second to 4,400, and did not come back. Predecessors lay in unread sockets, while their successors filled the window and ended in 409.
That is the old collapse, so the next commit removed it. [The backlog](the-backlog.md) has since replaced these refusals, and the measurements below are from before it.

## Measurements

One node of one thread, with `--memory 2GiB` and tokens, was offered 30,000, 90,000, 240,000 and again 30,000 single appends a second over HTTP/2, for 3, 8, 16 and 24 s. The first rate took 44 to 55% of its core, so its capacity is
about 60,000, where that of `68a9f1c4` is about 35,000. These are three alternating runs on a quiet machine, each counted in the second half of its step. No answer was wrong.

| Clients | Commit | Thousands acknowledged a second at 90,000 | At 240,000 | Normal again after |
|---|---|---|---|---|
| Five in flight, on a growing pool | `68a9f1c4` | 37; 32; 39 | 5.1; 5.0; 6.0 | Not within 24 s |
| | `0860d8cb` | **45; 45; 41** | 51; 54; 59 | 13; 13; 12 s |
| Deep pipelines | `68a9f1c4` | 35; 27; 37 | 0.4; 2.4; 0.3 | Not within 24 s |
| | `0860d8cb` | **49; 38; 51** | 68; 62; 63 | 16; 12; 10 s |
| Giving up after 3 s, and ignoring `Retry-After` | `68a9f1c4` | 17; 10; 14 | 4.0; 6.9; 5.4 | Not within 24 s |
| | `0860d8cb` | 34; 39; **29** | 46; 51; 48 | 18; 16; 16 s |

The first seconds of an overload are the worst, while the queue's memory is new and `Retry-After` is still short. Patient clients got 9,000 to 33,000 refusals a second, where `68a9f1c4` gave them none.

Batches were run once, on a busy machine. Offered 450,000 items a second, the node stored 190,000, refused none, and was normal again after 11 s. It had stored 130,000 before they stopped being refused.

After a restart of four nodes, 560,000 requests came at once. Some connections then stayed unread for over 6 s, and their successors got 409. With 2 GiB, `Retry-After` reached 10 s, and left nodes half idle beside a backlog.
Spacing the returns at the rate of service might mend the second.

**What stands in the way.** Beyond the queue's memory, a refusal costs a third of an append, and a `Retry-After` of 10 s cannot make them rarer than a tenth of the backlog a second. A request that has waited 3 s is also
in no cache any more. Both want a smaller entry: it is about 1 KB now, of which `OpenRequest` is half.

**The simulation** still has its own stand-in for the port, with the scheduler and without this queue. So its tests of bugs 61 and 62 say nothing about the door, and remain expected failures.
Putting only this queue into the stand-in would not mend that. Its cancelled requests cost nothing, where a real one costs a third of an append, and what ends a storm is the framing's `GOAWAY`.
It needs the whole door, with budgets for a core that is a hundred times slower, a charge for each decoded request, and clients that turn responses back into outcomes.
