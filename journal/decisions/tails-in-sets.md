# Tails wait in sets, and updates travel in batches

**Status:** in use.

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
- A response is woken after all updates of the call have been buffered.

## What each step gained

Each pair alternated, on a machine that other work kept at a load of 100. The command is the one above.

| Step | µs for a delivered append, before | After |
|---|---|---|
| Sets, with updates still passed one at a time | 19.8, 18.5 | 17.5, 16.7 |

The next step gave each thread a task that takes a whole part's updates from the owner, in place of the one local channel. It landed together with [the lanes](lanes.md), and was not timed by itself.
In a profile after it, at 400,000 streams, the relay's tails were 4.4% of an append's 11 µs, or 0.5 µs, without the encoding and the copies of the frame. With JSON a delivered append cost 14.2 µs.

The WAL's writer could call the subscriptions itself, which saves a wake-up. But a stream with a crowd of readers would then delay the next batch.

A batch's updates arrive in up to 64 parts. So after a frame that was not full, a response gathers for 1 ms. The alternative was to hold all wake-ups until the last part, which helps no relayed tail. Neither was measured.

## What is left

- An update for another node still takes its link's lock and is encoded by itself. With `--via any`, a delivered append cost 14.4 µs against 11.1.
- A delivery by SSE costs what it did. In a profile of single appends over HTTP/2, `h2`, `hyper` and the transport were a quarter, and the tails 2.4%.
