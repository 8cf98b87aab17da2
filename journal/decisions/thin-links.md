# Thin links, and the log's own thread

**Status:** in use.

## The problem

[On 80 machines](../measurements/where-the-time-goes.md), packets were over half of a writer's work, and half of them were on its links to other nodes. A link there carries 150 calls a second: three for each
cut of a batch. It sent 113 packets a second, where one for each cut is 50. [Gathering](fuller-packets.md) was meant to prevent that, and failed in three ways:

- Each long-poll begins with a subscription, which went at once and took the gathered appends along.
- From a round trip before a cut until the cut, every append went at once. The round trip includes the owner's queues, so the busier an owner was, the more packets it got.
- An owner whose cut is late announces no schedule, and then nothing was gathered.

On the three writers that were short of CPU, the log's writer also waited among the requests. It cut 33 batches a second instead of 50.

## The floor

A relay needs one packet for each cut, and its owner one for the answers. Pings add five a second each way. TCP's bare acknowledgements need none, if each packet is answered before the next arrives.

| At 2,850 appends a second on 19 links, for each append | Packets to the owner | Back | Bare acknowledgements | The owner's wake-ups |
|---|---|---|---|---|
| The floor, without pings | 0.33 | 0.33 | 0 | About 0.1: a few for each cut |
| Before | 0.63, 0.68, 0.67 | 0.42, 0.40, 0.41 | 0.31, 0.33, 0.33 | 1.20, 1.24, 1.21 |
| One packet for each cut | 0.36, 0.40, 0.36 | 0.41, 0.39, 0.40 | 0.20, 0.21, 0.20 | 1.02, 1.01, 0.99 |

That is one writer on a core of its own, and 19 nodes with `--weight 0` on three others. The load is `bench steady --rate 2850 --tailers 3420 --streams 11400 --zipf 0.6 --sizes mixed --clients impatient`,
so each link is as thin as on 80 machines. Packets are from `ss`, and wake-ups from `schedstat`. One binary had both changes behind variables (`acc6fcd4`), and the variants took turns. The machine's load average was 140 to 170, so the times are noisy.

## What each change gains

In a cluster of over 16 nodes, a link now sends one packet for each cut, subscriptions included, and goes by the last schedule when none is announced.
A quiet link, and any link to an idle owner, still sends at once. No message changes. The log's writer runs on the helpers' threads, which now have timers of their own.

| Three runs each | The owner's µs for an append | Delivery p50, ms | p99 | p99 if another process takes 75% of the owner's core | Packets to the owner then |
|---|---|---|---|---|---|
| Before | 102, 103, 104 | 132, 132, 135 | 190, 189, 192 | 286, 252, 217 | 0.84, 0.75, 0.82 |
| One packet for each cut | 92, 106, 90 | 132, 136, 138 | 191, 216, 203 | 257, 307, 248 | 0.47, 0.65, 0.55 |
| The log's writer on the helpers | 99, 101, 118 | 130, 134, 137 | 188, 198, 211 | 220, 274, 257 | 0.74, 0.86, 0.84 |
| Both | 85, 89, 82 | 132, 136, 135 | 193, 200, 192 | 261, 213, 235 | 0.68, 0.57, 0.55 |

**Packets fall by 30% and the owner's CPU by 7 to 17%, and an append takes about 2 ms longer.** Loopback's packets are cheap, so real ones should save more. The relays' CPU and their four wake-ups for each append did not change:
those are the clients'. The last column shows that a starved owner still lost its gathering. After one empty interval it announces nothing for 32 cuts, and a relay predicted only eight. A thin link now predicts 48.
With that, and with the new door, three later runs of the starved owner had 0.40, 0.38 and 0.50 packets. **Their p99 was worse: 370, 272 and 307 ms.** We did not separate the two changes.

We had expected the starved owner to show the gain of the log's own thread, and it shows none. On one core, the kernel shares the time among all threads anyway. The gain comes where the request threads have long queues.
That is one node with `--threads 2` near its capacity, at 20,000 appends a second with 12,000 tails:

| The log's writer | Delivery p50, ms | p99 | All PUTs a second |
|---|---|---|---|
| Among the requests | 233, 189, 255 | 479, 551, 516 | 79, 86, 80 |
| On the helpers | 193, 186, 161 | 352, 335, 498 | 92, 91, 97 |

## What stands in the way

- **Three quarters of all packets are the clients'.** On 80 machines, nodes and clients exchanged 4.2 segments for each append, and the links 1.5. Over a third of the clients' are bare acknowledgements, since an answer takes longer than TCP delays one.
- **The Rust client's calls are thin too.** Each of 80 producers called each of 23 owners with about one item, which nearly doubled a writer's segments to clients. It could gather for the owner's cut as a relay does.
- **A long-poll's answer takes a packet of its own,** after the ownership check. That is most of the difference between 0.40 and 0.33.
