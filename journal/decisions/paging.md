# Paging

**Status:** in use.

## The problem

A read had only a start. Asking for 50 records from the middle of a history gave 75,900, which was one chunk of 4 MiB. `?limit=` cut the response, but the owner
still fetched the chunk and read further ahead. Nothing could read the newest records before some number.

## The choice

A page has a near end and a far end. Memory, the runs and each ancestor of a fork give consecutive spans from the near end, and one budget tells each of them when to stop.
They may overshoot by a span or an extent. Only `Selection::answer` cuts exactly, and works out whether there is more. A plain read is the same selection without limits.

| Option | Why not |
|---|---|
| Backwards as a forward read from `end - limit` | A chunk that is cut for its size keeps the oldest records, not the newest. It cannot honour a limit in bytes or an end by time. |
| A loop of small reads at the relay | A round trip and a read barrier for each step, and it would fall out of a batch's order. |
| Newest first within a page | Chats show records oldest first, and a page could not reuse a chunk's encoders, ETag or offsets. |
| A flag in `Chunk` for "more" | It would change the bytes of every read that released Rust clients decode. A page is a new kind of answer instead. |

None of these was built.

A directory can only be searched forwards. Backwards, the search begins `limit` records before the end. If that meets more than 128 extents in a table, it begins again
nearer to the end, by as many records as those held. So a read without a limit costs about two searches, however long the stream is.

A page reads nothing ahead. A whole history is quicker to replay with plain reads, which do.

## Figures

One node of 1 GiB with the stand-in store at 30 to 150 ms and 80 MB/s, on a busy machine. Three cold streams had 300,000 records of 240 bytes each. Each figure is of 60 GETs,
one at a time, and the two builds took turns three times. The earlier build is `f98561df`, which also lacks other changes of that day.

| 50 records from a random place | Median, ms | The node's CPU for each, ms |
|---|---|---|
| Appends of 5 records: `limit`, before | 152, 145, 152 | 13.5, 15.0, 15.2 |
| The same, now | 97, 94, 94 | 3.8, 4.0, 3.7 |
| The same, backwards | 97, 86, 84 | 3.3, 3.3, 3.3 |
| Appends of 25,000 records: `limit`, before | 191, 191, 164 | 21.0, 20.0, 19.3 |
| The same, now | 152, 141, 164 | 14.5, 12.3, 14.8 |

The limit is one GET, which takes 90 ms here. With small appends, the newest 20 of 300,000 records took a median of 5 ms once cached, as did those of a stream of 20.

A page costs at least the block that holds it. That is up to 1 MiB in a stream object, and far more behind an append of 6 MB, which is why the last row gains little.

## Wrong guesses

- The relay of a fork cut a source's last span at the fork point, and the first draft dropped that cut along with the loop around it. The owner's memory now cut, but its runs did not.
- A page backwards whose limit ends just above the fork point asked the fork's own runs for one record more, to learn whether a time bound had been met. They do not have it,
  which reads as damage. The range in the runs now begins at the fork point.

Both were found by reading, and the random test of pages misses the second, which has a test of its own.

The first test of a page's cost counted GETs, and passed with the budget switched off, since neighbouring blocks share a GET. It now counts bytes.
