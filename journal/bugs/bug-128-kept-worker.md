# Bug 128: a Python worker that had left its loop kept its streams

**How it showed.** Found by a review. With `changes = client.work(...)`, a loop over `changes` that ended by an exception or a `break` left the worker in its group.
It renewed its lease for ever, so the change that had raised went to nobody. A second loop counted that change as dealt with.

**Cause.** Python closes a generator when its last reference goes, and not when its loop is left.

**Fix.** `work` returns an iterator that gives each loop a generator of its own, and keeps no reference to it. A second loop joins the group again.

**Tests.** "A worker whose iterator is kept leaves with its loop", in plain Python and with asyncio.

**Cost.** The result has `close` or `aclose`, but is no generator. A second loop repeats about a second of work. A caller of `next` has no loop to leave, and still has to close it.

**Attempts to break it.** A trial's plain workers left their loops again and again, missed nothing and never overlapped. With asyncio the trial found [bug 149](bug-149-closed-worker-went-on.md).
