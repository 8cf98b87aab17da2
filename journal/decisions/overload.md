# Overload: a node that is short of CPU

**Status:** replaced by [admission](admission.md), and then by [the door](the-door.md).

The turnstile and the refusals that are described here have since been [replaced](admission.md).

## The problem

After a kill at the target load, survivors were sealed for being busy, and streams were out for 49 s
([the-target-load.md](../measurements/the-target-load.md)). Each request was a task, and the log's writer and the links
to peers stood in one queue with tens of thousands of them. Budgets of memory saw nothing until that
queue was seconds long.

## The test

Four nodes with one core each, on a virtual machine of eight. One is killed 5 s into 15 s of a load
that the other three cannot carry, and the generator sends all its clients to one survivor.

    freshet-lab bench steady --urls ... --rate 90000 --tailers 60000 --streams 100000 --duration 15s

These machines changed speed by a factor of two between runs, so the time to clear the backlog says
little. Whether a live node is sealed says more.

| Design | Runs with a live node sealed | The longest wait, s, at 90,000 a second |
|---|---|---|
| As it was (three nodes, 75,000 a second) | 1 of 1, five times over | 67 |
| A connection's requests in its own task | 2 of 8 | 3, 21, 26, 37 |
| That, and a runtime of their own for clients (as in `8e1e8e1`) | 0 of 16 | 7 to 43, and one run cut off after a minute |
| That, and a turnstile | 1 of 8 | 23, 24, 28, 36 |
| **That, a turnstile, and refusals** | 0 of 16 | 14 to 55 |

Half of the first eight runs of each were at 65,000 a second.

## What was chosen

**A connection and its requests are one task.** The run queue is then as long as there are
connections, not requests. With the turnstile it took 7 to 11% less CPU in seven pairs of runs, and 4% more in the eighth.
The price is that one connection can use only one core, but for its batch calls.

**Reading costs tokens,** which come back when everything else has had a turn. A round of the
scheduler then holds a few milliseconds of new requests however many connections there are. A timer
beside the log's writer was late by over 260 ms once in eight runs. A runtime for clients does as well,
with twice the threads and a wake-up between them for every answer, and gives no measure of the wait.

**The wait for tokens is the signal.** A connection that has waited a second since it was last empty
has its requests refused, for a quarter of a second or until it is empty. One with little to say is never refused for its
neighbours' flood.

**Held calls are looked over only when a route has changed.** They were gone through every 5 ms, tens of
thousands of them, just when a failover left no CPU to spare. That may have been behind the one seal
with a turnstile: the runs since have had none.

## What did not work

- *Refusing early.* The first try refused everything while a timer was 100 ms late. A refusal costs
  much of what an append does, and comes back a second later: 1.45 million of them for 1.1 million
  appends. Refusals do not make an overloaded node faster. They only tell the client.
- *Letting a connection rest* for 1 or 2 ms between turns, to gather more work. It looked like 20% in one
  pair of runs, and was nothing in eight.
- *Gathering for 3 ms on links* in place of 1 saved about 3% and cost 2 ms.
- *Letting an early append wait 2 s,* so that its refused predecessor can come again. That is kept, but
  the simulation's seed 1269 showed such appends holding all of an owner's room while a tail starved.
  They now get half of the common room, and none of the reserve.

## Two ways in which it still stopped

The test above had no node with more than twice its capacity for long. One node on two cores, which
can take about 50,000 appends/s, did not finish 10 s of 80,000 a second within a minute.

    freshet-lab bench steady --urls ... --rate 80000 --tailers 7500 --streams 50000 --zipf 0.6 --duration 10s

- Refusals lasted until a connection was empty, and the retries of 9 million refusals saw to it that
  none ever was. They now end after a quarter of a second. That run then finished, with a longest wait
  of 8.9 s, but 120,000 a second still did not.
- The gauges showed 340,000 calls waiting *inside* the node. The runtime lets a task take 128 messages
  in a turn, and the relay took its own owner's answers one by one, while the turnstile let in several
  hundred requests. It now takes them in bulk. The longest wait at 80,000 fell to 2.2 s, and 120,000
  finishes, after 40 s. (One run each, on a shared machine.)

## A store that is short

The mechanisms of this and the next two sections have been [replaced](store-congestion.md).

Eighty nodes read 2 million streams back from one stand-in store, each with up to 256 GETs in flight.
Requests timed out and came again on new connections, and the log's PUTs stalled among them. Twenty
nodes were sealed within a second. Each recovery added hundreds of requests, and every 1.5 s another
node joined each. **A minute later, with no client left, the cluster was still sealing itself**: 68
members awaited recovery. No answer was wrong. Lowering the number of GETs from 1,024 had hidden the
same thing at eight nodes, and no fixed number suits every cluster and store.

- All requests but the log's now need a place, of at most 1,024. One that takes over half a second
  takes places away, down to 16, and prompt ones bring them back. A store that *always* takes that
  long therefore gets 32 such requests a second from each node.
- Three nodes that are stalled or sealed, not only a majority, mean that the store is suspected first.
- Nodes join a recovery after 1.5, 4.5, 10.5 s and so on.

The three were not measured apart. With them, reading the same streams back on the same machines,
after 70 s of load in place of 120, sealed nobody.

Fences, marks, checkpoints and a recovery's reads have a second throttle to themselves. They ease off a
congested store like the rest, but a failover does not queue behind replays.

A task keeps each place. At first the request's own future did, and a review found merges that left
reads unpolled while their uploads waited for a place, which at 16 places stopped everything.

## A store that is short of bandwidth

Carry feeds on itself: the slower the store, the more batches wait, and the more bytes each object has.
Eight nodes, a store behind 200 Mbit/s with packet loss, and 288,000 records in flight:

    freshet-lab bench bulk --urls ... --streams 500000 --appends 6 --in-flight 96

| One run each | After 50 to 70 s | Live nodes sealed |
|---|---|---|
| As it was | Still creating the streams | 0 |
| Carry halves when a batch takes 400 ms, and a large batch is sent again only as its age doubles | Still appending | 6 |
| That, and timeouts that follow the mean latency (not kept) | Still appending | 10 |
| That, and uploads get twice the time after each slow one, and a quarter less after a prompt one | Still appending | 8 |
| **The same, but the extra time is given up slowly** | Done, at 54,000 a second; 86,000 in a draft | 9; 6 |

The mean failed because only small requests finish, and they are prompt. So the work now gets done, but
**nodes are still sealed when the store has less bandwidth than the load needs**: their logs really do
stall for five seconds while an idle node's probes get through. Refusing appends by the log's lag is the
next thing to try.

## A throttle for what a failover waits for

Fences, marks, checkpoints and a sealer's reads took their places in the one throttle, behind replays and
merges. Since `e3a9993` they have a second one. With none at all, recoveries would again add to the load of a
congested store, as above. This was found by reading: no failover was timed under heavy replays, before or after.
A relay's look into a finished log was overlooked at first, and now uses the second throttle too.
