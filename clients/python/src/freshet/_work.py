"""What `work` returns: iterators whose worker leaves its group when the loop over them is left.

Python does not close a generator when its loop is left, but only when the last reference to it goes.
One that the caller has kept would renew its lease for ever, and count a change that has raised as
dealt with when the next loop asks for more. So each loop gets a generator that only it refers to.
"""

import weakref
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Generator, Iterator
from concurrent.futures import CancelledError
from contextlib import contextmanager, suppress

from ._feed import Change
from ._loop_thread import LoopThread
from ._process import ProcessLocal
from ._worker import GroupWorker


class Work:
    """A worker's changes. Each loop over them joins the group, and leaves it when it ends."""

    def __init__(
        self, threads: ProcessLocal[LoopThread], new_worker: Callable[[], GroupWorker]
    ) -> None:
        self._threads = threads
        self._new_worker = new_worker
        self._workers = ProcessLocal(weakref.WeakSet[GroupWorker])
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
        for worker in list(self._workers.get()):
            with self._unless_client_is_closed() as thread:
                if thread.is_current():
                    worker.begin_leaving()
                else:
                    thread.run(worker.leave())
        for changes in filter(None, [self._held, *self._in_loops]):
            # One that another thread is waiting for ends by itself, since its worker has left.
            with suppress(ValueError):
                changes.close()

    def _join(self) -> Generator[Change, None, None]:
        worker = self._new_worker()
        self._workers.get().add(worker)
        with self._unless_client_is_closed() as thread:
            yield from thread.iterate(worker.changes())

    @contextmanager
    def _unless_client_is_closed(self) -> Iterator[LoopThread]:
        """Ends a block without an error if the client is closed, which makes the workers leave."""
        thread = self._threads.get()
        try:
            yield thread
        except (RuntimeError, CancelledError):
            if not thread.is_closed:
                raise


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
