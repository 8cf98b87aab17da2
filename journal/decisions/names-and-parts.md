# The field's names, and small parts

**Status:** in use.

## The problem

Someone who knew LSM trees could not search this code: compaction was a *merge*, the coordinator a *steward*, and the failure detector
part of a *watch*. In `node`, 12 modules formed one import cycle, and `Owner` had 82 methods in 19 files. 152 durations lay in
80 files, so nobody could add them up. More was about to be built on all that.

## What was done

- **Names.** Code, logs, errors and the console use the field's words. [The glossary](../../docs/glossary.md) has the former ones.
  Flags, metrics, headers and bucket keys are unchanged, so `log` still means the WAL in those.
- **Layout.** `crates/` holds only what ships, and [`testing/`](../../testing/README.md) the rest. The harness, the load generator and the
  stand-in store left `lab` for crates of their own.
- **Splits.** The owner, the relay, the controller and the cluster map became types that each own their state, and use only
  those below them. No channel was added to an append's path.
- **Timers.** Each crate has a `timing` module, and the node's asserts at compile time how they add up to the promised times.
  [What that turned up](../bugs/timers-that-disagree.md) was mended afterwards, in changes of its own.
- **Tidy.** [Tests](../../testing/tidy/src/checks) fail on an import cycle, a method outside its type's file, a type name used twice,
  a retired word, a duration outside `timing`, and a broken link. A convention that is only written down had not held.

## How we know that nothing else changed

`freshet-sim --seeds 2000 --digests` gave the same digests at `3968155` and `74779ce`, and so did 28 seeds of the peak suite.
That covers the node and all below it. It says nothing of `http`, the SQL drivers or the command, which the simulation does not run.

CPU per append did not measurably change. In three alternating runs without LTO it was 84.1, 88.4 and 84.4 CPU-seconds per million before,
and 83.9, 89.4 and 88.8 after, at a delivery p99 of 156 to 159 ms:

    freshet-lab bench steady --warm-up 3s --duration 12s --rate 93750 --tailers 112500 --streams 750000 --workers 8 -- --threads 4

A digest takes in the `Debug` text of each client's operation, so **renaming a type that appears there changes nearly every digest.**
`Stamp` was renamed to `ProducerStamp`, and then back (`50a4866`), since the comparison was worth more than the name.

## It got longer

The plan was to delete 600 to 800 lines as well. These are the lines of Rust under `src/` in the ten crates that ship, without their unit tests:

| | `3968155` | `74779ce` | Change |
|---|---|---|---|
| Files | 326 | 412 | +86 |
| All lines | 38,710 | 44,115 | +14% |
| Comments | 4,073 | 5,878 | +44% |
| Code, without comments and blank lines | 30,427 | 33,485 | **+10%** |

About 630 of the 3,060 new lines of code are imports and module declarations. We did not count the rest by kind. Small types need
structs and constructors, a named timer takes a line that a literal did not, and longer names wrap.

Afterwards we looked for something to take back, and found little. A search by name found no public item without a use.
A search for six or more repeated lines found trait signatures, and the constructors of the owner's jobs, which each clone up to seven
`Arc`s. One shared struct would save about a hundred lines there. But every job could then reach every part again, so they stay.

## A newcomer's trial

Someone who had not seen the code started at the README, followed the architecture's two tours through the main files that they name, and worked
out how to add a field to a record. The field was not actually added. The links that were followed were all right. This got in the way:

| Obstacle | Now |
|---|---|
| Nothing said how to change a format. A record is under four versions, and a search for `VERSION` misses one, which is the last byte of the handshake's `magic`. | [Changing a format](../../docs/formats.md#changing-a-format) lists them, and takes a record as its example. |
| "A record is defined in `record.rs`", but there is no such type. And the record blocks encode a `Span` by hand, so a new field is not stored there by itself. | Both are said. |
| The trail to tailing readers ended in a closure called `on_durable`. | The tour names the function behind it. |
| The call table speaks of *held* and *deferred* calls, and the tour of neither. Nor did it show where a batch joins the path. | Both are in the tour. |
| The failover's tour did not say how a death is noticed in less than the heartbeats' timeout, nor where its one transaction is. | It points to both. |

Two obstacles remain. No test fails when a format changes and its version does not. And in `storage` and in `Shortage::Log`, many
names still say *log* for the WAL, while `LogPosition` is a place in the command log.
