# Bug 657: a backward read from `snapshot` ended early

**Found by** the review of `d26fb34c`.

**How it showed.** Another snapshot was stored between two pages. The read then ended without an error, and without its snapshot.

**Cause.** The TypeScript and Python clients sent the word again with each page, and the node resolved it anew.

**Fix.** Such a read first turns the word into an offset.

**Cost.** One more request, which brings the snapshot's record.

**Test.** The shared case `a backward read from the snapshot keeps its start, though another snapshot is stored`.
