# A cold read in one round trip

**Status:** in use. Records in packs and stream objects still take a second round trip.

## The problem

A chat whose ten turns lie in ten runs took three round trips when it was cold: its head, the ten directory blocks, and the ten record blocks.
The review of `68a9f1c4` measured 337 ms at the median.

    freshet-lab bench first-screen read --users 4000 --samples 60 --idle-after 2s

## The floor

A GET takes 30 to 150 ms, evenly. The slowest of `n` has a median of `30 + 120 × 0.5^(1/n)` ms, which is 142 for ten and 146 for twenty.

| Option | Round trips | Median | |
|---|---|---|---|
| As it was | 3 | 337 ms | |
| Directories beside the head | 2 | 275, in the review's trial | Built, and all that tables of 0.3.0 get |
| Each run's record block as soon as its directory block has come | 2 | 256, computed | Not built |
| Every GET sent twice | 2 | 238, computed | Twice the bill |
| A small table in one GET | 1, for tables of under 256 KiB | 142, computed | Only a small cluster's newest runs are so small |
| Guess the records' place from the directory block's | 1, if it guesses right | | One busy stream shifts all later records |
| **The index states where each directory block's records lie** | 1 | 146, computed | Chosen |

That range is the block's *swath*. It adds 8 bytes of memory for about 200 rows, and a field at the end of the index, which waits for the cluster's version 3.
A swath is fetched in place of a record block, so a replay takes as many GETs as before. It brings more bytes: 326 KB for that read, against 229.

## When it guesses

The head is not known yet, so the request decides: a read from the first record, or of the last 16 or more. A saved offset may be the stream's end, and after a failover every tail asks for one.
Those fetch only the head. A stream that is warm has its swaths fetched beside its directories.

Nothing is guessed once 192 directories are being searched, or while the store is congested, and a swath of over 256 KiB is left alone. A swath that fails or is damaged costs the block a GET of its own.
Replays still [charge the runs](gathering-runs.md) for both GETs.

**A first design had a race.** The prefetch was to put the record blocks into the cache once it had read the rows. But the read wakes on the same last directory block, and would often have been first.
The read now looks for the swath itself.

## Views

A walk through `include=last` needs a new record block of some shard on nearly every page, and waited for it each time. From the second page on, a listing fetches the swaths of the directory blocks that it reads ahead.
What that gains by itself was not measured. A first page does not, since it would fetch the records of every run, and needs only the newest's.

## The result

Three runs of `b87afa50` in turns with 0.3.0, on four cores of a quiet machine:

| | p50 in ms | p90 | GETs for a read |
|---|---|---|---|
| 0.3.0 | 364; 371; 374 | 421; 431; 418 | 19 to 20 |
| Now | 152; 150; 152 | 268; 156; 156 | 19 to 20 |

The directories and the swaths were not measured apart. The first row of `bench views --updates 1000 --idle-after 2s`, the 50 latest of 2,000 chats, took 151, 150 and 137 ms cold.
The last values of 100,000 devices took 3.02, 3.08 and 2.98 s cold, against a target of 3. They take 2.5 to 2.6 s warm, so what is left is one page after another of 1,000 single reads, and not the store.
