# Fuzzing every decoder

**Status:** in use.

`scripts/fuzz [SECONDS [TARGET...]]` runs libFuzzer through cargo-fuzz. The targets' bodies are in
`testing/fuzz`, so an ordinary test replays the kept corpus and each input that once found a bug.

## The problem

Nearly everything that Freshet stores lies behind a checksum, which a fuzzer never gets past. And the
decoders are mostly derived, so they seldom fail by themselves: what fails is the code that trusts
what they return.

## The choice

An input says what lies *behind* the checksums, and the target fills them in. It then does what a node
would do next, and asserts laws as well as the absence of panics. Turning the checksums off for
fuzzing would have been shorter, but would test another program, and the replay could not run in an
ordinary build. The price is that three targets repeat a few lines of a format.

| Target | Input, and what is done with it | Runs | Edges | Kept |
|---|---|--:|--:|--:|
| `log` | Log objects and batches: sealed twice, with the same verdict, then checkpointed, read and merged. | 220,000 | 6,668 | 222 |
| `table` | Rows, heads, extents and record blocks: read without gaps or repeats, verified, and merged into the same. | 398,000 | 6,879 | 407 |
| `index` | An index, whose filter is probed. | 53,900,000 | 338 | 108 |
| `manifest` | Tables in SQL, planned from and followed into the bucket; the bucket's keys. | 581,000 | 3,827 | 145 |
| `stream` | Heads and entries, folded, with ops decided against them. | 7,800,000 | 1,424 | 265 |
| `cluster` | Snapshots, commands and reports, applied and planned from. Every hash keeps a shard. | 908,000 | 2,804 | 179 |
| `batch` | The binary batch calls in both directions, and routes. | 25,100,000 | 2,514 | 740 |
| `peer` | Handshakes, packets and requests into a real node, which must serve afterwards; responses. | 747,000 | 12,649 | 451 |
| `http` | A connection's bytes, HTTP/1.1 or 2, through both interfaces into a real node, likewise. | 375,000 | 20,461 | 903 |

These are the last runs, which found nothing: 120 s on one core each, with inputs of up to 1 KiB, after
earlier runs of one to four minutes. Edges are libFuzzer's count, libraries included. Coverage by
line was not measured.

## What it found

Each needs bytes that pass their checksum, so a bug in a writer or a hand in the database. None could be
reached by a client. Each has its input in `testing/fuzz/findings`, which fails without the fix.

| Input | Effect | Now |
|---|---|---|
| Two extents that hold the same record | A read returned it twice. | Damage. |
| A map with no shards, or a hole between two | A panic at the first look-up, or the wrong shard. | It does not decode. |
| A stream object's blocks out of order | A range that ends before it starts. | Damage. |
| A table at the last possible offset | An overflow. | Damage. |
| A run for fewer hashes than its shard has | An overflow in the shard's size. | A run counts once at most. |

The table at the last offset was found only with a dictionary of large numbers: mutation seldom builds
a varint of ten bytes.

## What it does not reach

- Stable Rust has no sanitizers, so a memory error inside zstd would show only as a crash. Only `log`
  gives it hostile frames.
- An owner's responses are decoded and looked into, but not fed to a live relay. The admin port is not
  fuzzed.
- `peer` and `http` keep one node for 500 inputs, since starting one takes longer than an input. A failure
  there may depend on the inputs before it.
- When a format changes, the kept inputs silently reach less. The test notices only when none is left that
  reaches the far end of its target, such as an answer from the node; run the script again.

## Two faults of the harness

Minimising was blamed for dropping the sound inputs of `log`. It keeps every edge: the script had unpacked
all kept inputs under one name, so that a fresh checkout began with only the last.

`cluster`, `stream`, `peer` and `http` used to pass with any corpus at all, and two had gone stale unnoticed.
`scripts/fuzz 90 cluster peer` took them from 1,363 edges to 2,977, and from 9,259 to 13,540.
