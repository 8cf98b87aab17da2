# Ten thousand readers of one stream

They are to get a record within 50 ms of each other, and other streams' p99 is to move by at most a
tenth. The node, the generator, the store and PostgreSQL shared eight cores of a busy virtual machine.

    freshet-lab bench fanout --nodes 1 --warm-up 1s --duration 8s -- --threads 4

| Alternating runs, of 9 to 19 records | `7a4590c` | `e074754`, with LTO | |
|---|---|---|---|
| Half long-polling: first to last, median, ms | 101, 77, 73 | 56, 68, 55 | **missed** |
| The worst record | 118, 113, 80 | 67, 70, 87 | |
| Other streams' p99, over that without the crowd | 1.12, 1.08, 1.10 | 1.04, 0.96, 1.02 | met |
| `--sse-percent 100`: median, ms | 31, 40, 31 | 21, 21, 19 | met |
| The worst record | 41, 46, 39 | 30, 45, 25 | |
| Other streams' p99 | 1.04, 1.02, 1.06 | 0.99, 1.08, 0.96 | met |

## It is the server, not the generator

A temporary probe in `Tail::next` timed each quarter of the crowd inside the node. Waking all 10,000
takes 1 to 3 ms. In a run whose generator saw a median of 56 ms, the node handed the record to the
quarters at about 10, 19, 28 and 48 ms. So the generator adds some 8 ms, and it was left as it is.

The last quarter takes twice as long as the others, which it does not with SSE alone. By then the
first long-polls are back with new requests, which the same four threads must read.

## What helped

- **A connection and its requests share a task** (`41a16bb`, made for [overload](../decisions/overload.md)). A dozen
  tasks wake in place of 10,000, so other streams do not queue behind the crowd. With that change the
  median was 66 and 64 ms, and it is most of the gain.
- **One wait for the end of an event stream** (`c6b8632`). Each event had set a timer and joined the
  list of those who wait for a shutdown, and left both again: a fifth of the profile of an SSE
  fan-out. [An earlier try](cost-per-append.md), with a task for each request, had shown nothing.
- **Less to do when the record comes** (`0c824b1`): no allocation in the inbox, no second one for the
  headers, and the request's body dropped beforehand. Each was about 1% of the profile, and together
  they are below what these runs can tell apart.
- **LTO**: 56 ms without and 51 with, in one pair of runs.

## What did not

All were meant to let deliveries go ahead of new requests, and none was committed.

| | Median, ms | Unchanged, in the same minutes |
|---|---|---|
| A connection's turn ends after half a millisecond | 60, 58, 74 | 63, 60, 68 |
| The first, and it writes after every 64 answers | 72 | 63 |
| The first, and the crowd is woken through the runtime's shared queue | 57, 55 | 60, 68 |
| The first, and a sixteenth of the turnstile's tokens | 57, 56 | 60, 56 |

The third may be a gain, but one binary's medians ranged from 58 to 74. A connection could also stop
reading until the fan-out is over. The benchmark would like that, since its crowd has connections of
its own, but behind a gateway it would hold up everybody's appends.

Rendering an answer once for all readers was not built: rendering is about 4% of a long-poll. Nearly
all the rest is what any HTTP/2 request costs, with 14 headers in its answer, and no function has more
than 3% but `memmove` and the kernel's wake-ups.
