# Bug 659: `watch` fell ever further behind in Python and Rust

**Found by** the review of `d26fb34c`.

**How it showed.** A loop that took 0.1 s over a prefix with 30 changes a second showed an ever older view.

**Cause.** Each line gave one copy, and no line was read meanwhile.

**Fix.** A task reads the lines, and the caller gets the latest copy, as in TypeScript. Python first reads a backlog for up to 0.1 s, since its caller may have held up the event loop.

**Cost.** An open view is read even while nobody takes its copies. A Python copy comes 2 ms later, or up to 0.1 s in a very busy prefix.

**Test.** The shared case `a live view shows a slow reader the latest copy, and not each that it has missed`.
