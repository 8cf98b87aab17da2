# Bug 84: a change that raised never came again

**How it showed.** Found by a trial, with no fault. One worker had dealt with an order up to `shipped`, beyond its saved position. A second joined,
repeated `placed`, and raised. The share went back to the first, which gave nothing more, so the sink stayed at `placed`.

**Cause.** TypeScript's and Python's workers kept one filter of repeats through all their shares. Rust's has none.

**Fix.** Each share begins with an empty filter.

**Tests.** "A worker whose share changes repeats what is unsaved", in both.

**Cost.** Such a worker repeats about a second of its work, as the documents already said.

**Attempts to break it.** Through kills, stops and pauses of three real nodes, four workers raised 35 times, lost no record and left no stream stale.
