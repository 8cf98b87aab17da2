# Fuller packets between nodes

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

The second saves the most, and costs 4 ms. The fourth costs no latency that we could measure, and was kept. On a paused clock, where
nothing is noisy, it sends 1,000 appends at 333 a second in 285 to 298 packets instead of 1,015. An acknowledgement takes
10.4 to 10.8 ms on average with it, and 10.5 to 10.7 without (`crates/node/tests/cluster/packets.rs`).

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
- **A cold stream.** Its append needs a GET before it can join a batch, and on a busy link that GET begins up to 20 ms later.
