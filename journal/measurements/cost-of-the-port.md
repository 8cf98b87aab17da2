# What the HTTP port costs, and why it is not a quarter cheaper

The target is 25% less CPU for each append, over both versions of HTTP. The port's own changes give **about 5%
over HTTP/2, and nothing that could be measured over HTTP/1.1.**

Everything ran on a virtual machine of 32 cores that was shared with builds and tests, at load averages of 40 to
145, and it has no hardware counters. One binary's cost varied twofold from minute to minute, and was lower when
the machine was busier, since more requests then share a wake-up. So binaries were compared side by side. The
p99s ranged from 150 ms to many seconds for both, and say nothing. All builds are `--release`, with three nodes.

    freshet-lab bench steady --tenants 4 --rate 20000 --tailers 24000 --streams 50000 -- --threads 4
    freshet-lab bench steady --tenants 4 --http 1.1 --rate 8000 --tailers 4000 --streams 10000 -- --threads 4
    freshet-lab bench conversations --tenants 4 -- --threads 2

## The profile

Percent of the nodes' samples, by the crate of each function, before any change. The rates were about twice those above.

| | HTTP/2 | HTTP/1.1 |
|---|---|---|
| The kernel | 18.5 | 35.7 |
| The relay, the owner and storage | 18.3 | 14.5 |
| hyper, h2, HPACK, `http` and `bytes` | 20.4 | 9.1 |
| tokio and `futures` | 14.3 | 14.4 |
| The allocator, `memmove` and `memcmp` | 12.2 | 8.5 |
| Our HTTP code | 6.8 | 8.8 |
| Admission and metrics | 1.4 | 1.1 |
| Clocks and the rest | 8.2 | 7.9 |

We had guessed that admission control had become expensive. It has not. No function of the port has over 2.5%, and
its hottest instructions are first touches: a request is woken a tenth of a second after it came, and each of its
allocations has left the caches by then.

Over HTTP/1.1 a request takes one read and one write, and an SSE event one write, so there is none to save. But a
node also switched threads 1.3 times for each append, and 0.8 times in `conversations`.

## What was kept

- **An HTTP/2 connection's requests lie in a slab,** with a waker for each slot. That saves two allocations for each
  request. `futures` fell from 6.1 and 6.2% of the profile to 3.0 and 2.6, and our own code rose by 1.1.
- **[A quiet reader no longer wakes](../decisions/waiting-readers.md#a-quiet-reader-no-longer-wakes)** to check its token.
- **The log's level.** The filter for secrets named `TRACE`, which raised the level of the whole process, so h2
  looked up every one of its traces. That was at least 0.6% of the profile.
- **No timer for a body that comes with its head.**

| CPU-seconds per million, side by side | Before | After | |
|---|---|---|---|
| `steady` | 63.8, 68.6, 73.4, 65.2 | 58.5, 65.3, 72.6, 59.0 | 1 to 10% less |
| `conversations` | 96.4, 79.4, 95.3 | 94.3, 77.6, 89.6 | 2 to 6% less |
| `steady` over HTTP/1.1 | 153, 132, 126, 121 | 156, 131, 135, 124 | 1% less to 7% **more** |
| The same at 10,000 a second, with only the first two changes | 119, 102 | 115, 102 | |
| At 10,000 a second, one after the other | 127, 163, 135 | 155, 208, 143 | **6 to 27% more** |

The last row is of runs at different times, in which the old binary alone varied by 29%. It still wants repeating on
a quiet machine. [Writing SSE without hyper](../decisions/waiting-readers.md) saves memory, but no CPU that these runs show: the
write is most of an event's cost.

## What was not

**Threads are the largest cost that is left.** With `--threads` 4, 2 and 1, side by side, an append cost 65, 62 and
51 µs over HTTP/2 and 110, 103 and 85 over HTTP/1.1. With one thread, nobody is woken to steal work, and no memory
moves between cores.

We tried to get that gain with several threads. A thread that had been woken again soon napped before its next wait,
as a network card delays its interrupts. That is in the history, in the commit before "Remove the nap".

| `conversations`, side by side | CPU-seconds per million |
|---|---|
| Two threads | 73.7, 53.5, 60.0 |
| With naps of 0.25 ms | 73.4, 51.3, 61.0 |
| With naps of 1 ms | 77.9, 47.3, 60.6 |
| One thread | 60.2, 44.8, 44.8 |

The naps gained nothing clear, though a busy machine batches work by itself and may hide a gain. They would also
slow a client that sends one request after another.

Three more were not built.

- **Holding back the threads that the load does not need** could gain the 16 to 25% of the last row, but only on a
  node that needs less than one core, and so has CPU to spare. A burst would wait for the threads to be let go.
  [A thread per core](../decisions/threads.md) has been tried before.
- **Keeping offsets out of HPACK's table.** h2 compares a header with every earlier value of its name, which is about
  2.5% of the profile. But it would then spell out the names, and a response would grow by some 35 bytes.
- **Decoding the token less often.** Clients built on h2 never index `Authorization`, and Huffman decoding is 1.9%.
  That is the client's choice.
