# Refusals feed themselves

**Status:** replaced by [admission](admission.md), which makes clients wait.

**Nodes now [make clients wait](admission.md), which ends this for clients that do wait.** For those that give up it is still open.

Near its capacity, a cluster can stay overloaded after the cause has gone.
No record was lost and no healthy node was sealed in any run below, but streams waited for minutes.

## The problem

A refusal is not free. By the time the port can answer 429, the kernel and HTTP/2 have done their
part, which is about 0.4 of an append. A failover leaves a backlog; the backlog is refused; its
clients come back; and their retries take the time that would have cleared it. This is a
metastable failure: the trigger is over, and the retries sustain it.

All builds here are release builds without LTO.

## How long should the queue be?

The first design cut the queue to 250 ms once it had stood for 3 s, as CoDel does. That was a wrong
guess: the backlog of a failover is a standing queue too, and waiting in it costs nothing.

`freshet-lab chaos failure-at-peak --variant busy`, with four nodes of one core each, twice for each limit:

| Longest wait for a core | Refusals in the run | Longest unavailability in the pause |
|---|---|---|
| 1.25 s, cut to 250 ms when it stands | 359,000 and 1,550,000 | 13.4 and 19.3 s |
| 1.25 s | 309,000 and 342,000 | 10.2 and 12.8 s |
| 1.8 s | 9,000 and 113,000 | 5.5 and 8.2 s |
| 2.5 s | 240,000 and 63,000 | 9.0 and 9.1 s |

Two runs each show a direction and no optimum. The limit is now 1.6 s (`cdf7fc0`), which was not
itself among the four: with the 300 ms that a stream's age can buy, it comes to about the best of
them, and stays inside the 3 s for which the impatient clients wait.

## When should a client come back?

`Retry-After` was always 1 s. It is now a place in a schedule that reaches 3 s ahead, so a crowd is
asked back later than a few. In `freshet-lab chaos bursts`, under twice the capacity, the goodput was
0.22 of the capacity before and 0.38 after. These are single runs, and the difference is within
their scatter. `5d8d5eb` had 0.70, with waits of tens of seconds: **the goodput has got worse.**

## At the target load

Eight nodes of four cores, on separate machines, with tokens and 40 million idle streams. The
network's tunnel took a third of each machine's CPU, so the nodes were near their capacity when
quiet. One node lost power, one was paused for 20 s, and one was cut off for 15 s. The generators
shared this load:

```sh
freshet-lab bench steady --urls ... --timeout 3s --rate 250000 --tailers 300000 \
  --streams 2000000 --zipf 0.6 --sizes mixed
```

| | `Retry-After` up to 3 s (`cdf7fc0`) | Growing to 20 s (`d3f0364`) |
|---|---|---|
| Length of the run | 10 min | 6 min |
| Records acknowledged, all read back | 151 million | 91 million |
| Healthy nodes sealed | 0 | 0 |
| Refusals | 123 million | 21 million |
| Longest unavailability | 143 s, at one generator | 192 to 223 s |
| Back to normal | 55 s after the power loss; never after the pause | The backlog never cleared |

In the first run, the overload settled at 280,000 refusals and 210,000 appends a second. In the
second, the nodes accepted about as much as was offered, and delivery took 14 s at the median.

The growing `Retry-After` did not end the overload, and made the longest wait longer, so the commit
before this entry removes it. `d3f0364` also bounded what age buys, because the queue otherwise
outgrows its clients' timeouts. That bound stays. It has not run at this size without the growing
`Retry-After`, so it may share the blame for the longer waits.

## On one machine

In one of three runs of `098fabd` against `5d8d5eb`, the host withheld its CPUs for 366 s in all.
That run had 1.46 million throttled retries and a p99 of 19 s, against 158 and 163 ms in the other
two. No run of the old build met as much contention, so this does not say which is worse.

## What to try next

- Push back without answering: let HTTP/2's limit on concurrent streams hold requests at the client.
- Serve the newest request first when the queue stands, since its client is still there.
- See whether the log's limit on lag refuses appends when it is the CPU that is short, not the store.
