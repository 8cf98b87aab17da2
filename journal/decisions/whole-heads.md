# Whole heads

**Status:** in use.

## The problem

[A run holds only what its part of the log added](heads-are-sums.md), so a cold head is the sum of a row in each run that knows the stream.
Tiers have up to 20 runs. A device that writes every few seconds is in most runs of every tier but the first, which comes to about 20 rows in 20 blocks.
No faster search helps once those blocks outgrow the cache. By arithmetic, a new owner of 400,000 such streams has to fetch 8 million rows, or 320 MB.

## Options

| | A lookup needs | Cost | |
|---|---|---|---|
| Keep evicted heads in a packed form | No row, or else all | 90 bytes of memory for each | Moves the cliff sixfold, and does nothing for a new owner. Not built. |
| Log whole heads | One row | Every WAL entry grows, and is carried up to nine times | Not built. |
| A merge looks up the older runs | Each checkpoint's row, and one more | GETs in every merge, for streams that are rarely written | Not built. |
| A checkpoint reads the heads in memory | One row | A lock and several cache misses for each row. A busy stream's head is always ahead of the checkpoint. | Not built. |
| **The owner notes the head as it applies an entry** | One row | About 60 bytes beside the entry, in memory only | Chosen. |

The note is made while the head is in the processor's cache, once in eight batches for each stream. The checkpoint applies the stream's later entries to it, and stores
it *beside* the row's own head, which feeds and merges still need. A merge keeps the newest, and copies its bytes unless later rows have to be added.

A whole head is never needed. A replay of a WAL has none, nor has a fork, a source or a stream with a TTL and readers. An index says whether most of its table's rows
have one. A lookup fetches as far as the first such table, and only then all the rest, so tables without them cost no second round trip.

**Rule:** no run may be put below one whose writer had not read it. The whole heads above it would hide it. `freshet verify` compares each stream's newest whole head with its sum.

## Figures

`cargo bench -p freshet-storage`, with and without `--no-whole-heads`: a million streams, 8 million appends, and four runs in a shard. Three runs each, side by side on a busy machine.

| | Without | With |
|---|---|---|
| A cold head, whose blocks are cached, µs | 13.6, 15.4, 13.1 | 4.0, 4.5, 3.7 |
| Checkpoints and compactions for an append, µs | 4.9, 5.1, 4.6 | 5.3, 5.5, 5.0 |
| Bytes written for an append | 125 | 136 |

With more runs only the first column grows. A row with a creation needs no whole head, so an idle stream has none once it is in the oldest run.

## A new owner

Its active streams are now all in the newest runs. `RunReader::warm` fetches the directories of the last minute's runs in segments, into at most 60% of the block cache, and
leaves them compressed. It used to run only before a planned move, and now runs beside every adoption. Its gain in a restart of all has not been timed.

## What went wrong

- A whole head counts as a creation, since a lookup may stop there. The search for a producer's rows used the same test to pass over damaged runs, so it forgot
  producers and stored a retry twice. An existing test caught that before it was merged.
- A salvage first ignored whole heads. But a lookup may have shown one already, and the salvage would then have taken its settings away. Now a whole head makes up for all lost rows before it.
- The sum and the whole head can differ in how overdue cohorts are merged, and in a lost reader's grace. `verify` leaves those two fields out.
- Warming fetched segments that held one stream's producers. It now takes only those that mostly hold heads.
