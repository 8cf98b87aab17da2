# Slow nodes

**Status:** in use, as changed by [one rule for writers](one-rule-for-writers.md) and [late machines](late-machines.md).

**The problem.** The balancer takes nodes of one weight to be equally fast, and a load balancer leaves a connection where it is. Of nine nodes on separate machines, two on slower hosts fell behind, kept all of their clients and shards, and set the cluster's p99.
It was worse than that: a node that is *behind* was spared moves for 20 s, just when it needed them.

**The design** is in [`relief.rs`](../../crates/core/src/cluster/relief.rs), and [the manual](../../docs/operating.md#slow-nodes) says when it applies.
A slow writer waives a third of its weight at a time, and below half of its weight a standby of its zone takes its place. Once it is no busier than the other writers, it takes back an eighth every 20 s.
At most a third of the writers give up shards.

## The signal

Only the last was built.

| Signal | Verdict |
|---|---|
| The process's CPU time | A node with half of a core shows 50% when it is full. |
| `behind`, or the delay of a timer | It tells who has a queue, but not who has room. So a node could find out that it is well again only by taking shards back until it hurts. |
| **The time for which the request threads have work** | Tokio measures it by the wall clock, so time that a hypervisor, a quota or a neighbour takes counts as busy. It has a value below saturation too, which gives a band in which nothing moves. |

## Who decides

Each node decides for itself, from one reading of all heartbeats, and states the result in its own. A command in the map would outlive the trouble, and would have to be merged with an operator's weight.
The comparison is with the upper median, so nothing moves while half of the peers are full.

A node that is full because of one hot stream waives nothing. Otherwise a standby would replace it, become as full, and be replaced in turn.

## Connections

Connections join eight groups in turn, and a group is dismissed by cancelling one token. The alternative was to fail `/ready`. That sends all clients away at once and brings them back at once, and it takes capacity from a cluster that may need it.
An idle HTTP/1.1 connection is not closed, since a request could cross the close ([bug 255](../bugs/bug-255-keep-alive-closed-unannounced.md)). Its next response announces it. A batch tail says so in its head, since its end closes the connection if a stream has a TTL; a trial found that close unannounced.

**Live reads go on.** At first a dismissal ended them, as a shutdown does. But a failover's survivors dismiss clients too, once restarted peers have room, and tails on a node that is well are promised to carry on.
Sparing clients for some time after a failover would have needed a timer, and kept them on the busiest nodes. So only new requests go elsewhere. A long-poll follows within 15 s, and server-sent events within 70 s, or twice that over HTTP/1.1.
The test is `live_reads_go_on_when_a_busy_node_dismisses_their_connections`.
In an independent check, 32 batch tails over HTTP/1.1 and HTTP/2 went on for four minutes, through 21 dismissals by a real node. They missed no record, and SIGTERM ended them in 0.1 s.

Dismissal does nothing for a client that knows one address of one node, or behind a balancer that spreads single requests in turn. So its pace is halved after each lap.

## What it gains

`freshet-lab chaos failure-at-peak --variant slow-node --idle-streams-per-node 200000` was run once, on 16 quiet cores. The cluster's p99 was 1.11 times the quiet one in the first 30 s, and 1.04 times afterwards. The longest wait was 1.2 s, and no record was lost.
Dismissals still ended live reads in that run.

The baseline is a build in which no node dismisses or waives. Each build ran once, in the development profile, with four nodes on eight cores, about 21,000 appends a second and `--idle-streams-per-node 20000`.

| | p99 over the quiet one, in the first 30 s | In the next 20 s | Longest wait in those 50 s |
|---|---|---|---|
| Without relief | 7.6 | 25.5 | 7.4 s |
| With relief, and live reads that go on | 1.31 | 1.09 | 1.0 s |

The slow node dismissed two groups, and waived weight once. That run still failed the scenario: its p99 was 1.30 times the quiet one after the node was well again, where 1.25 is allowed. Compilers shared two of its cores, but that was not shown to be the cause.
The part of each half of relief is not measured.

A trial made 38,000 appends without retries through 22 dismissals, over HTTP/1.1 and HTTP/2. None failed. The Rust client had [a bug](../bugs/bug-292-request-that-crossed-a-goaway.md).

## What is left

- Only the request threads are measured. In a run of four nodes that were all at 95% of their CPU, with 250 million streams, nodes waived weight five times. Whether their peers' request threads really had room was not checked.
- Batch tails and change feeds never leave a slow node by themselves.
- Dismissed clients do not come back when the node is well again, until they next connect.
- The Rust client of 0.1.0 still has bug 292, so a dismissal can give one of its calls `unknown`.
