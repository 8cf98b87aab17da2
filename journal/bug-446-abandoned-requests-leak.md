# Bug 446: on a busy machine, Python's cancelled reads still leak connections

**Found by** an independent test of [bug 441's fix](bug-441-cancelled-reads-pile-up.md). It is open.

**How it shows.** On busy cores, 900 visitors who left took a FastAPI process from 8 descriptors to 31, in four runs of four. Idle cores leaked none.

**Cause.** An abandoned request is cancelled a second later, whatever httpx is doing then. That brings back some of [bug 379](bug-379-cancelled-read-leaks.md).

**What was tried.** Without that cancellation, neither this bug's script nor 441's found harm. But abandoned requests then keep their places until they time out, which 441's test forbids. It has no test, since it shows only under load.
