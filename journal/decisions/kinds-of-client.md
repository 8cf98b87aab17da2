# Three kinds of client at peak, and their targets

**Status:** in use.

**Problem.** The scenarios at peak had one kind of client, which keeps 512 appends in flight, gives up after 3 s and
retries every refusal. A server that refuses early suits it. But npm's producer never retries a
refusal, and our own client batches. Neither was in any test at peak, so nobody saw that a flood made the first lose its
records. [docs/peak-load.md](../../docs/peak-load.md) describes the kinds.

## Targets that were replaced

No other limit or time has changed, and `--clients impatient` is the earlier load. The default is now the mix, in every
scenario at peak.

| Scenario | Before | Now | Why |
|---|---|---|---|
| `bursts`, the two longer ones | 80% of the capacity is accepted | `stock`: 85%. `impatient`: 50%. `batching`: every record of twice the capacity. The mix: reported. | A refusal costs 0.4 of an append. At twice the capacity, a node that answers everybody has a third of its capacity left for accepting, and at three times none. Clients that wait need no refusal, so more is asked for them. |
| The same | Acceptances and 429s each have a p99 under 2 s, and at most 1% of requests get neither | `stock`: no refusal, and no stream unavailable for 10 s, the excess's included. The mix: no stock client is refused. For `impatient`, nothing: the acceptances' p99 is reported. | These three said "answer everybody promptly", which is what costs the goodput. A client that is made to wait has a latency of its requests in flight over the capacity, whatever the server does. |
| The same | Requests sent are 90% of the planned rate | The same for `impatient`. For the other kinds, records offered. | A client that waits sends only as fast as it is answered. This target checks the generator. |
| `nearly-full` | Latency is normal within 10 s | Within 1.5 times what the spare capacity needs for the backlog, from 10 to 60 s | Three of four nodes cannot carry 85% of four, so a backlog grows, and what is spare afterwards clears it only so fast. |
| `nearly-full`, `impatient` alone | Unavailable for at most 10 s; latency normal within 10 s of each fault's end | Unavailable for at most 26 s; normal within 30 s once the load falls to 60% | Their retries can keep an overload going. 26 s is what nodes that refuse early gave in one earlier run, so nothing may be worse than that. |
| `short-store --variant too-narrow` | Some appends are refused, and the p99 of the accepted is at most 2 s | The same two, judged on the impatient clients alone, and not at all if there are none. "Accepted over due" is still everybody's. | A client that waits is accepted after as long as the backlog takes, which was 18 s. With `--clients impatient` nothing has changed. [The p99 is still missed](store-congestion.md#a-log-that-lags). |

The words had to become figures in four places:

- **"Every record is acknowledged"** is true of any server in the end, since the lab waits. So 98% of as many records as became
  due must be acknowledged while the minute lasts. The rest is 1.2 s of records in flight.
- **The capacity for `batching`** is that of stock clients. Twice batching's own capacity is more than anybody can accept.
  The mix is measured against its own, so that its burst is a real overload.
- **The spare capacity** comes from the calibration's rule, and is 26% of the rate. In proportion to the CPU it would be 18%, and
  the limit longer. The limit's floor is the earlier one, because shards move back even when there is no backlog.
  It has a ceiling because the backlog is measured: in the first run, a cluster that had fallen far behind earned itself 138 s.
- **"No stock client is refused"** counts 429s and 503s, of readers too, over the whole run.

## Decisions

**A model of npm's producer, and four real ones.** A load has 200,000 producers, and must run where Node.js is absent.
The real ones show that the model's losses are real: in one `noisy-neighbour --size small`, 9 refusals cost them 1,054 of
3,315 records. The model loses fewer, since the real producer never recovers from its first.

**A lost record is sent again.** The check needs one right content for each stream, and after a 503 nobody knows whether the
record was stored. Dropping it would also end the stream's outage, so a server could shorten outages by refusing. The price
is retries that a real stock client would not make, but only once something has been lost.

**Busy streams linger for 50 ms.** The package cuts a batch every 5 ms and never joins those that wait. With five in flight
and 105 ms for each, that is 48 batches a second, and a busier stream falls behind for ever on an idle cluster.

**A full HTTP/1.1 pool overflows to HTTP/2.** Waiting for the pool would be truer to one application. But this pool stands for
thousands of them, and its size is only the generator's limit on files.

**A worker for each kind on each thread.** Kinds then share a tenant and never a connection, and each has a tally for free.

## What the new kinds show

These are single runs of development builds on a saturated machine, against nodes that refuse early. They show that the
scenarios can fail, and measure nothing else.

| Run | What happened |
|---|---|
| `bursts --size small` | Stock clients were refused 195,000 times. |
| `failure-at-peak --variant busy --size small` | A node that was cut off for 6 s held its requests throughout: 6.3 s of unavailability for stock and batching clients. Impatient ones had hidden that, by leaving after 3 s. A pause cost 4.4 s. |
| `noisy-neighbour` | Others' requests failed under `huge-tails`, `several-subjects`, `crowd-without-tokens` and `shared-gateway`. `rapid-resets` got no connection closed. `cold-loads` made the bystander's p99 2.6 times as long, and `many-tokens` the others' 2.0 times. |

Four tails of fixed sizes lock others out of an idle node, and did nothing here: the ordinary load's memory moves the threshold
that the last tail must start under. So that flood feels for the threshold.

## How the lab models them

`stock` is a model of npm's `IdempotentProducer`, one for each JSON stream, with a `fetch` that retries broken connections.

- It joins the records of 5 ms into an append, and never joins a backlog. Five in flight are then too few for a busy
  stream, so there it lingers for up to 50 ms, as that stream's application would have to.
- One producer in four speaks HTTP/1.1, over a pool of 4,096 connections for each load. A request that finds the pool
  full goes over HTTP/2, so that the generator's limit on files is never counted against the server.
- A lost record is counted, and never counts as accepted. The lab then sends it again, so that the stream still has one
  right content to check, and so that losing records cannot shorten an outage.

Four producers of the real package run beside the model, at five records a second each, and their streams are read back too.
They need `node`, and the package as `scripts/install` puts it in `testing/conformance/`, or in the directory that `FRESHET_NPM_DIR`
names. Without either, the report says `NOT RUN`, and nothing fails.

Tailers of every kind use HTTP/2. A pool puts 1,000 requests on a connection, or fewer if the node says so, and then opens
another. A report has a line for each kind: its records due, accepted and lost, its waits, and its refusals by their
`Freshet-Refusal-Reason`.

## How a burst is made

In `bursts` the ordinary clients use half of the CPU of two or three nodes. The excess is a second load of the same kind, on
100,000 streams for each node. Each of its appends is tried once, on a stream that has none in flight, or is left out if there
is no such stream. Only batching clients queue every record. The capacity is the most that the nodes accept for two seconds,
while the rate rises by 15% a second until they fall behind, whether they refuse the rest or make it wait. For `batching`, the
capacity and the ordinary rate are found with `stock` clients, which batching ones then replace.

The rate grows as the CPU to the power of 1.4, so in `nearly-full` 60% of the CPU is 61% of the rate.
