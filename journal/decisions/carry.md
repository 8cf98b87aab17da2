# Carry, against one batch per object and against sending each twice

**Status:** in use. Since [the rings](wal-rings.md), an object always carries the batch before its own.

## The problem

A batch counts only when all before it do. So with one batch in each object, an append waits for the
slowest of the several PUTs ahead of it, and for the retry of any that fails: more PUTs a second make
that *worse*. A model said that objects which also carry the earlier undurable batches would beat even
one bare PUT. It ignored CPU, and the time that larger objects take.

## The trial

All three were built in `a24d5f2`, behind hidden flags, and the losers removed in `2694f5f`. "Twice"
sends each object two times at once and cuts half as often, so all three pay for the same PUTs.

    freshet-lab bench steady --nodes 2 --duration 20s [STORE] -- --threads 2 --log-puts-per-s N [FLAGS]
    FLAGS: none for carry; --carry 0 for one batch; --carry 0 --log-copies 2 for twice

Delivery p99 in ms, three alternating runs, each row on a quiet virtual machine of its own. 3,125
appends/s and 3,750 tailers for each node.

**The default store:** 30-150 ms, and 1% of PUTs fail. One bare PUT's p99 is 150.

| PUT/s per node | carry | one batch | twice | p50, in that order |
|---|---|---|---|---|
| 100 | **122, 126, 124** | 258, 256, 240 | 215, 197, 182 | 74, 129, 112 |
| 50 | **150, 150, 152** | 209, 266, 237 | 187, 216, 184 | 89, 123, 110 |
| 20 | **192, 190, 191** | 234, 206, 225 | 241, 237, 234 | 119, 128, 138 |
| 5 | 352, 341, 342 | 337, 337, 345 | 517, 519, 521 | 202, 199, 292 |

**A store with a long tail,** where size costs time: `--latency log-normal:60-300 --bandwidth-mb-s 80`.
One bare PUT's p99 was 272 to 355.

| PUT/s per node | carry | one batch | twice | p50, in that order |
|---|---|---|---|---|
| 100 | **97, 98, 97** | 278, 281, 285 | 218, 236, 235 | 53, 154, 84 |
| 50 | **131, 122, 128** | 287, 291, 288 | 198, 226, 226 | 66, 126, 82 |
| 20 | **198, 197, 196** | 291, 325, 325 | 283, 245, 249 | 92, 109, 111 |
| 5 | 397, 421, 406 | 456, 399, 406 | 527, 515 | 183, 182, 275 |
| 50, at ten times the load | **149, 150, 175** | 314, 330, 402 | 245, 226, 267 | 82, 163, 104 |

The last row is `--rate 62500 --tailers 20000 --streams 100000 -- --threads 3`. Its CPU-seconds for a
million appends were 40, 39, 48 with carry, and 37, 39, 50 without.

## The choice

Carry. The model was right to within 7 ms on the default store at 20, 50 and 100 PUT/s, and the
longer the store's tail, the more carry gains. Its extra bytes cost no CPU that these runs could see.
At 5 PUT/s there is nothing in flight to carry, and it is the same as one batch per object.

"Twice" did worse than modelled (184-216 against 165), and it is measured somewhat unfairly: both
copies go to one conditional key, so a loser that answers first proves nothing until it has been read
back. With two keys it could at best reach the model, which is still behind carry.

A quiet node has no next batch to do the carrying. It cuts an empty one only when a batch has been out
for 200 ms, so a lone append costs one PUT.

## Compressing batches

A batch is compressed once and sent about four times. The same commit tried zstd at level 1
(`--compress-log`), at ten times the load, on the store with the long tail.

| Records | p99 raw | p99 compressed | CPU-s per million, raw | compressed |
|---|---|---|---|---|
| 100 bytes | 150, 156, 161 | 152, 159, 156 | 41, 43, 44 | 43, 46, 42 |
| `--sizes mixed` | 148, 140, 147 | **134, 137, 133** | 35, 34, 34 | 33, 33, 35 |

The guess was that it would cost CPU and buy nothing, since the bill is for requests. It cost nothing
that showed, and with the occasional large record it took 8% off p99. A sealer also has less to
fetch. So every batch is compressed. The lab's records compress about 2.5 times; those that do not
compress at all were not measured.
