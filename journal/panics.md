# What stored or client-chosen data can crash

**The filter.** The library peels a binary fuse filter with 1,000 fixed seeds. Two keys that share their three
slots defeat one seed, so 2,000 names defeat all, and `/v1/map` gives out what is needed to find them. Its
counters are also 8 bits wide, so 64 keys in one slot overflow them. A random seed would cost the simulation
a source of randomness in every table. Instead the seeds are shifted by a SHA-256 of the whole set, which an
attacker cannot steer. If that still fails, the table gets a filter that admits every name. The format and
the cost of a look-up are unchanged.

**The audit.** `core`, `storage` and the node's owner and watch were read whole. In `http`, `meta`, and the
node's relay and peer code, every `unwrap`, `expect`, assertion, index, slice, subtraction and sized
allocation was listed by a search, and the doubtful ones read.

| Where | Could data reach it? |
|---|---|
| A filter's construction | Yes. Fixed. |
| A head, and so a block, without a bound: `no table nears 4 GiB`, and memory | Yes, by producer IDs. Producers are now rows. |
| A recovery's memory | Yes, after an outage. It now has a budget. |
| `no frame nears 4 GiB`; a batch that decodes to over 1 GiB | No: a batch closes at 32 MiB, and an entry adds under 2 KiB that this does not count. |
| `decompress` allocates what a `BlockRef` says | Only behind a checksum that is in SQL or in a checked block. |
| Offsets and ranges in extents, indexes and log objects | Checked, or saturating. The fuzz targets forge them behind sound checksums. |
| Sequence numbers, times, TTLs, retention and cursors | Saturating, or refused above 2^53 or the year 9999. |
| Header values made of stored text | A content type is checked to be printable whenever it is decoded. |
| A batch's list of items; a peer's packet | Decoding stops at a bound. |
| `two runs share a rank`, `a shard is released only with all of its entries`, `a stream that is loading leaves only with its shard`, `a read was answered with` | Invariants of the code, not of data. A broken one should stop the node; in a recovery or compaction it is [quarantined](quarantine.md). |
| `the command log has a gap`; an undecodable manifest or command | Only by editing the database. Every node stops, as it should. |

**Colliding names are still open.** XXH3 is no keyed hash, and its seed is public, so a client can make many
names with one 64-bit hash. That gives no wrong answer: filters drop duplicates, checkpoints sort such names
apart, and every table of streams compares the name. But each request for one of them then takes time in
proportion to their number, under its stripe's lock, and they all fall in one shard, which no split can
divide. This was reasoned, not measured. The cure is a secret key for the tables' hash, applied to the name,
which is one more hash on the path of every append.
