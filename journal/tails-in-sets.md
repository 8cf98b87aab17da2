# Tails wait in sets, and updates travel in batches

## The problem

With 200,000 streams that were all tailed through `/v1/tail`, a delivery cost 3.5 of an append's 21 µs:

    freshet-lab bench delivered --rate 150000 --tenants 1 --duration 10s -- --threads 4

The same command with `--tailed-percent 0` gave 17.4. No function stood out. A delivery passed through the node's one local channel, a hash table by name,
a B-tree of listeners, a memory pool's shared counters, a waker, and a boxed future of some hundred bytes that was made anew for each chunk.
That is about twelve cache misses in a row and five allocations.

The limit is one pass over the record and the reader's position. With the misses overlapped that is about 0.3 µs.

## The options

| Design | Misses, by count | Why, or why not |
|---|---|---|
| The owner encodes into the response's buffer, as a prototype did | 2 | It encodes under the owner's lock, and JSON takes 0.5 µs. A stream that is reading needs a buffer of its own besides, so there would be two paths. Each of a thousand readers would be charged a large record in full. |
| One queue of updates for each response | 3 | The same second path, and a hot stream's updates are no longer joined into one chunk without a sort. |
| All updates of a WAL batch in one shared allocation | 4 | One stalled reader would pin every batch, fill the pool, and send all other readers back to reading. |
| **Each stream keeps its buffer. Caught-up tails lie in slots, and a buffer names its slot when it gets an update** | 6, overlapped 16 or 32 at a time | One path for SSE, long-polls and batch tails. The rules for gaps, TTLs and tail links stay as they were. |

Only the last was built. The others were counted on paper.

## What was built

- `TailSet` holds the tails that need nothing but updates. A tail that must read, or has a timer for a fixed expiry, leaves the set and has a future as before.
- The subscriptions take many updates in one call. They sort them by stripe, take each lock once for up to 32, and prefetch.
- A subscription is found by its two hashes, without a comparison of names. A reader checks the stream's ID anyway.
- The updates' memory is one counter, charged once for a batch and refunded once for a frame.
- A response is woken after all updates of the call have been buffered, so it sends one frame and not several.

## What each step gained

Each pair alternated, on a machine that other work kept at a load of 100. The command is the one above.

| Step | µs for a delivered append, before | After |
|---|---|---|
| Sets, with updates still passed one at a time | 19.8, 18.5 | 17.5, 16.7 |
