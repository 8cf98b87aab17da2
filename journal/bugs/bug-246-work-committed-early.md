# Bug 246: `work()` committed what a loader still held

**How it showed.** A loader gathered changes for a batch, and died before it wrote them. Its successor got none of them, since asking for a change committed the one before.

| Option | Verdict |
|---|---|
| Add `commit`, and keep the default | The loader still loses records unless its author reads the note. |
| Commit only on request | Every existing loop would silently stop committing. |
| **No default** | Chosen. The library cannot tell the two loops apart, so `work()` fails at once unless it is told. In Rust, `next` no longer compiles. |

A worker holds each position until the changes before it are committed. `commit` takes a change, since a writer that runs beside the loop would otherwise commit what came during its write. In Rust the borrow rules that out.
A commit after the loop raises, since it could save nothing. A handler for batches is built on the same, and by default ends a batch at each position.

A share that is due to change waits for a moment at which everything is committed. Handing it over sooner would have two workers write one stream, and pausing the feed would starve a loader that waits for a full batch.

**The tests** have "saves only what is committed", "keeps its share" and "batch" in their names, in all three clients.

**The cost.** Every program that calls `work()` needs one more argument. So did the scripts that show bugs 50 and 51, which pass once they are mended. A worker that always holds an uncommitted change gives no streams to a newcomer.

**An independent check.** TypeScript and Python workers took batches, or committed parts of what they held, while they were killed, joined by others, and paused for twice their lease. None of the four groups missed any of 19,020 records. The Rust and Python tests of commits fail if a worker commits early.
