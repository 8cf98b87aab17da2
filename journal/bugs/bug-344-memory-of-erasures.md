# Bug 344: one tenant's erasures by ID take a node past its memory

**Found by** the review of `72a49042`. A token that could only delete under one prefix sent 1,200 pages of 1,000 streams at once. A node of 256 MiB grew to 800.

**The cause.** Only the body was charged. The erasure then kept a future and a call for each root, and no request waited for that memory.

**The fix.** [`FanOut`](../../crates/relay/src/forks/fan_out.rs) reserves 3 KiB for each stream before the work begins. A request waits for it, or gets 429 with nothing done.
It comes from the pool for responses. In the pool for requests, the waiting requests' own bodies would have kept every reservation out.

Each call that is new since `67822936` was read for the same mistake:

| Call | Memory |
|---|---|
| `POST /v1/erase` with streams, or with a prefix | Reserves for its roots now. |
| The forks that any erasure finds | Were charged only once they had arrived, 1,000 a generation. A pass now takes 32 unless it gets room first. |
| `POST /v1/forks` | Had the same bug, for an admin's token. It reserves now. |
| `GET /v1/erase` | Its listing waits for memory. The futures after that are charged now. |
| `POST /v1/erase?planned=` without streams | Each held a version of the cluster map. They now [share a fence](bug-340-fences-starve-the-command-log.md). |
| `POST /v1/feed/status` | Its read was charged. Its answer now needs room too. |
| Claims, `PATCH`, pages, appends that trim | One call each, which the relay and the owner charge |
| The same in a batch, and tails with `Freshet-As-Of` | Covered by the batch's or the tail's reservation |

**The cost.** One tenant's whole pages are erased four at a time on a node of 256 MiB, and about 40 on one of 4 GiB. Appends and failovers are untouched.

**Not covered:** an answer about a deep fork can have 8 KiB of ancestors, which is more than is reserved for it. The number of such answers is bounded as above.

**The tests** are the first three of `crates/node/tests/cluster/erasure_floods.rs`. Without the fix they took 55 to 102 MB of a pool of 22.
The review's script `erasures_by_id_take_a_node_past_its_memory.py` gives 0.

**An independent trial** of the first fix. The script gives 0.
