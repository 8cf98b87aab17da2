# Fuller packets between nodes

**Status:** in use.

## The problem

Eighty nodes that relay 250,000 appends a second to nine writers have about 350 calls a second on each link. A link
joined only the calls of one millisecond, so nearly every call was a packet: a system call and a wake-up at each end,
and 28,000 packets a second at a writer. Yet an append only has to reach its owner before the next WAL batch is cut.

## The options

All were built into one binary, in the commit before the one that kept the fourth.

1. **Gather for a fixed time** after each packet. It needs no knowledge of the owner, and adds half of that time to every append.
2. **One packet for each cut,** a round trip and 1 ms ahead of it. An append that comes after that packet waits for the next cut,
   so the whole margin is added to the latency, and the margin grows when either node is busy.
3. **Two packets for each cut:** one 4 ms earlier than it need be, and one at the last moment.
4. **One early packet, and then no waiting until the cut.** A margin that is too wide costs packets and not latency.

Ten nodes of two threads on loopback, seven of them with `--weight 0`, so that a link carries 333 appends a second:

    freshet-lab bench steady --nodes 10 --rate 10000 --tailers 12000 --streams 50000 --warm-up 3s --duration 8s \
      --latency uniform:80-80 --put-failure-rate 0 -- --threads 2

The machine's 32 cores were shared, at load averages of 50 to 100. So only the counts of packets, from `ss`, are good evidence.
The second set of columns is of 16 nodes at 16,000 appends/s, in two groups of four clusters that ran side by side.

| | Packets/s | Delivery p50, ms | 16 nodes: packets/s | p50 | CPU, µs |
|---|---|---|---|---|---|
| Before | 13,054, 12,449 | 94.5, 97.3, at lower load averages | 17,754, 17,400 | 105.9, 106.8 | 162, 159 |
| Only the owner's answers are gathered | 10,776, against 11,772 without | 101.7, 101.4 | 17,979, against 18,044 | 106.9, 105.8 | 158, 159 |
| 1. For 4 ms | 8,863 | 102.5 | 14,992 | 107.3 | 159 |
| 2. One packet | 6,750 | 106.0 | 11,334 | 110.6 | 141 |
| 3. Two packets | 7,828 | 100.2 | 13,335 | 109.1 | 146 |
| 4. One, then no waiting | 7,540 | 101.2 | 12,864 | 107.5 | 147 |

The second saves the most, and costs 4 ms. The fourth was kept. On a paused clock, where
nothing is noisy, it sends 1,000 appends at 333 a second in 328 to 346 packets instead of 1,015. An acknowledgement takes
10.4 to 10.8 ms on average with it, and 10.5 to 10.7 without (`crates/node/tests/cluster/packets.rs`).

## On a quieter machine

We had thought that the fourth option cost no latency. It cost 3 to 4 ms at p99. Eight nodes, three of them with weight, at 8,000 appends/s
and 9,600 tailers, side by side with `59e74b5`, at load averages of 30 to 55. Each cell is before → after.

| | Packets/s | CPU, µs | Delivery p50, ms | p99 |
|---|---|---|---|---|
| PUTs of 80 ms, three runs | 9,104 → 5,915 on average | 222 → 194, 232 → 207, 270 → 230 | 0.8 to 1.1 more | 121 → 124, 114 → 118, 109 → 114 |
| The usual store | 8,364 → 4,440 | 238 → 188 | 87 → 88 | 147 → 151 |
| The same with `--sse-percent 100` | 6,649 → 2,925 | 201 → 152 | 88 → 89 | 150 → 153 |
| PUTs of 10 ms, every 5 ms | 12,488 → 11,990 | 353 → 345 | 20 → 21 | 35 → 38 |

One cause was that the owner's timer fires about a millisecond late. Appends used to catch the cut in that time, and now waited for the next.
In the one quiet run of four variants on six nodes, p99 was 110.3 ms without gathering and 114.3 with it. It was 111.9 if appends went at once
until 1.5 ms past the cut, and 110.0 if the early packet also went 2 ms earlier, for 3% and 11% more packets. They now go at once until 1 ms
past the cut. With that, and the usual store, at load averages of 64 to 98:

| | Packets/s | CPU, µs | Delivery p50, ms | p99 |
|---|---|---|---|---|
| The three runs in which the load generator's p99 lag was at most 11 ms | 6,391 → 4,003, 7,307 → 4,599, 7,198 → 4,666 | 153 → 139, 196 → 174, 198 → 178 | 1.3 to 2.1 more | 161 → 164, 159 → 158, 165 → 165 |
| The five in which it was 26 to 87 ms | | 160 → 148, 119 → 103, 111 → 112, 142 → 128, 128 → 126 | | **218 → 254, 290 → 603, 315 → 484, 215 → 376, 234 → 261** |

The last row is **not explained**. The load averages were up to 360, and in each pair the new binary's generator lagged more. That binary has
other changes too. When one binary ran with and without gathering on a starved machine, p99 was 183 to 210 ms with it, and 204 without.

## How a relay knows the time of a cut

The intervals between cuts are jittered, and an owner's packets come only when a PUT lands, which may be several cuts apart.
So the jitter is now pseudorandom, and each packet carries the time to the next cut, the interval and the generator's state.
A relay predicts up to eight cuts from that. An owner that is ever idle cuts as soon as an append arrives, so it announces nothing
until it has cut 32 batches without being idle. No clocks are compared: the relay allows for the round trip of its pings.

An owner also holds its links' packets while it acknowledges a batch. The first answer used to wake a link's task on another thread,
which sent a packet with little in it. And a link no longer sets a timer after every packet, only when another comes too soon.

## What it does not help

- **Long-polls.** Each one begins with a read, which must not wait, and takes the gathered appends with it. Half of the tailers above
  long-poll. With `--sse-percent 100`, side by side, packets fell from 7,351 to 4,459, and from 6,705 to 4,728.
- **A starved machine.** Once pings take most of an interval, nothing is gathered. At load averages of 80 to 95, side by side,
  packets fell by only 13 and 17%, CPU not at all, and delivery p99 was 211 and 218 ms against 185 and 207.
- **Short intervals.** At 5 ms a link of 333 appends a second has fewer than two for each cut, so there is little to gather.
- **A cold stream.** Its append needs a GET before it can join a batch, and on a busy link that GET begins up to 20 ms later.
