# What stored or client-chosen data can crash

**Status:** in use.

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

**Colliding names.** XXH3 is no keyed hash, and its seed is public, so a client can make many names with one
64-bit hash: `table_hash.rs` makes a thousand, by zeroing one factor of a product. That gave no wrong answer, but
each request for one took time in proportion to their number, under its stripe's lock. So did a stream's
producer IDs. The tables of streams, feeds and producers now hash the name itself, with SipHash-1-3 and a secret
of the process. Alone in a loop on a shared machine, that takes 12 ns for 32 bytes. An append pays it once at
its owner, and twice for 8 bytes at its relay; the effect on throughput was not measured. A stream in memory
grows by 24 bytes.

Two cheaper cures were not built. Mixing a secret into the 64-bit hash leaves full collisions, which are the easy
ones to make. Refusing more than a few names with one hash would let an attacker lock a victim's name out.

What colliding names can still do: they share one shard, which no split can divide, one stripe and one queue at
each relay, just as the calls of one busy stream do. They also use up that stripe's 128th of the memory for
heads, so that its other streams are evicted sooner.
