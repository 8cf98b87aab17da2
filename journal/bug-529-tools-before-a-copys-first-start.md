# Bug 529: a backup or a rebuild fails before a copy's first start

**Found by** an independent test of the operator's tools.

**How it showed.** With log buckets, `backup` and `rebuild` fail between `adopt-copy` and the first node's start, and the rebuild locks the adopted database out.

**Cause.** The commands take the copy's log buckets for emptied ones. It showed in two of two runs, and no record was lost. Release 0.2.0 has the bug too.

**Open.** No fix has been tried. No test shows the bug yet.
