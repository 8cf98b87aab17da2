# One queue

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
| A request behind a full window | Begins anyway after 8 s | It must get the relay's refusal within the promised 10 s. |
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

`chaos bursts --size small` refused 46 stock appends for memory, where 0.3.0 left them in their sockets. So the commit "Try holding busy connections back while the queue is nearly full" stopped reading a connection with
over 64 requests in the queue once the pool was 5/8 full, and read such connections again one by one.

With five appends in flight over a pool of connections, goodput fell from 43,000 a second to 4,400, and did not come back. Predecessors lay in unread sockets, while their successors filled the window and ended in 409.
That is the old collapse, so the next commit removed it. It might do for producers that keep to one connection, if the queue could tell that they do.

## Measurements

One node of one thread, with `--memory 2GiB` and tokens, took 25,000, 55,000, 150,000 and again 25,000 single appends a second over HTTP/2, for 3, 8, 16 and 24 s. Each row is one run, on a machine that was busy with builds,
where the node's capacity wandered between 36,000 and 75,000. No answer was wrong.

| Clients | Acknowledged a second at 150,000 | Refused a second | Normal again after |
|---|---|---|---|
| Five in flight, on fixed connections | 29,400 | 26,300 | 15 s |
| Five in flight, on a growing pool | 43,600. Another run had 20,600, in a jump from rest, under a profiler. | 22,000 | 11 s |
| Deep pipelines | 36,700 | 43,300 | 12 s |
| Giving up after 3 s, and ignoring `Retry-After` | 44,200 | 22,200, and 353,000 unread | The backlog was gone after 24 s. |
| Batches, offered 450,000 | 171,700 | 0 | 11 s |

**What stands in the way.** Beyond the queue's memory, a refusal costs a third of an append, and a `Retry-After` of 10 s cannot make them rarer than a tenth of the backlog a second. A request that has waited 3 s is also
in no cache any more. Both want a smaller entry: it is about 1 KB now, of which `OpenRequest` is half.

**The simulation** still has its own stand-in for the port, with the scheduler and without this queue. So its tests of bugs 61 and 62 say nothing about the door, and remain expected failures.
