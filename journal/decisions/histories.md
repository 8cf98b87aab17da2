# Histories

**Status:** in use.

## The problem

Every turn of a chat replays about 180 messages and appends one. At the target's 30,000 turns a second, each GET in a replay costs $31,000 a month, and the goal is 0.25.
`freshet-lab bench target` showed 5 to 7. The messages lay in many runs, each cached with 64 KiB of neighbours, and every merge replaced those blocks.

## The options

Only the last was built.

| Option | |
|---|---|
| Fetch the blocks again before a merge's output takes over | That is done for 64 streams of a shard. For all of them, it is a GET for each stream and merge. |
| Write the whole conversation again at the end of a session | A cold replay would always take two GETs. But two runs would hold one record, which readers, merges and `verify` all take for damage. |
| Cache the records by stream, and read only the newest from the runs | The newest have left memory whenever a merge of the second tier comes between two turns, which is one time in seven. |
| **Cache the records by stream, and add to them at each checkpoint** | A session costs GETs only at its first turn. |

A history is compressed, which fits three times as many, for a decompression of 43 KB at each read. What checkpoints add stays raw until a read finds 4 KiB of it, so nothing is compressed under a lane's lock.
An append to a stream that nobody replays pays for one test of a flag.

## The result

    freshet-lab bench target --scale 0.016 --streams 2000000 --steps seed,costs,load --duration 150s -- --threads 2 --memory 2GiB --reclaim-within 120s

In one run, 479 replays and 16 listings a second made 62 GETs a second for records and listings together, which is at most 0.13 for a replay. Loads of heads made 77 more, for cold appends too.
That run had 25,600 conversations, and many stayed cached from one session to the next. With far more, the mean is [a cold replay's 2.3](packs.md) over the turns of a session, so the goal needs ten turns.

A tail reads a history but begins none, and one of over 128 KiB is not kept.

**The price** is paid by one short stream that is read all the time, whose block used to stay decompressed. `bench warm-replay --size 43KB --record-sizes 240B --append-size 240B --readers 16` took 7.9, 10.9 and 7.7 CPU-seconds
for a relayed GB of JSON, and at `db75a769` 7.0, 6.5 and 14.1, in turns on a very busy machine. The best runs differ by a sixth, and other changes lie between them too.
