"""What `work` returns: iterators whose worker leaves its group when the loop over them is left.

Python does not close a generator when its loop is left, but only when the last reference to it goes.
One that the caller has kept would renew its lease for ever, and count a change that has raised as
dealt with when the next loop asks for more. So each loop gets a generator that only it refers to.
"""

import weakref
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Generator, Iterator

from ._feed import Change
from ._worker import GroupWorker


class Work:
    """A worker's changes. Each loop over them joins the group, and leaves it when it ends."""

    def __init__(self, join: Callable[[], Generator[Change, None, None]]) -> None:
        self._join = join
        # The generator of calls of `next`, until a loop takes it over.
        self._held: Generator[Change, None, None] | None = None
        self._in_loops = weakref.WeakSet[Generator[Change, None, None]]()

    def __iter__(self) -> Iterator[Change]:
        changes = self._held or self._join()
        self._held = None
        self._in_loops.add(changes)
        return changes

    def __next__(self) -> Change:
        self._held = self._held or self._join()
        return next(self._held)

    def close(self) -> None:
        for changes in filter(None, [self._held, *self._in_loops]):
            changes.close()


class AsyncWork:
    """Like `Work`, for asyncio."""

    def __init__(self, new_worker: Callable[[], GroupWorker]) -> None:
        self._new_worker = new_worker
        self._workers = weakref.WeakSet[GroupWorker]()
        self._held: AsyncGenerator[Change, None] | None = None
        self._in_loops = weakref.WeakSet[AsyncGenerator[Change, None]]()

    def __aiter__(self) -> AsyncIterator[Change]:
        changes = self._held or self._join()
        self._held = None
        self._in_loops.add(changes)
        return changes

    async def __anext__(self) -> Change:
        self._held = self._held or self._join()
        return await anext(self._held)

    async def aclose(self) -> None:
        for worker in list(self._workers):
            await worker.leave()
        for changes in filter(None, [self._held, *self._in_loops]):
            # One that another task is waiting for ends by itself, since its worker has left.
            if not changes.ag_running:  # type: ignore[attr-defined]
                await changes.aclose()

    def _join(self) -> AsyncGenerator[Change, None]:
        worker = self._new_worker()
        self._workers.add(worker)
        return worker.changes()
