"""What `work` returns: iterators whose worker leaves its group when the loop over them is left.

Python does not close a generator when its loop is left, but only when the last reference to it goes.
One that the caller has kept would renew its lease for ever, and count a change that has raised as
dealt with when the next loop asks for more. So there is one loop, and only it refers to the generator.
"""

import weakref
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Generator, Iterator
from concurrent.futures import CancelledError
from contextlib import contextmanager, suppress
from typing import TypeVar

from ._feed import Change
from ._loop_thread import LoopThread
from ._process import ProcessLocal
from ._worker import GroupWorker

T = TypeVar("T")


class _SingleLoop:
    """What the plain worker and that for asyncio have in common."""

    def __init__(self, new_worker: Callable[[], GroupWorker], auto_commit: bool | None) -> None:
        if auto_commit is None:
            raise TypeError(
                "give work() auto_commit=True if the loop finishes each change before it takes the "
                "next; otherwise give auto_commit=False and call commit(change), or use "
                "work_in_batches()"
            )
        self._auto_commit = auto_commit
        self._new_worker = new_worker
        # The worker, once the loop has begun. A forked child must not make its parent's leave.
        self._workers: ProcessLocal[list[GroupWorker]] = ProcessLocal(list)

    def commit(self, change: Change) -> None:
        """Says that this change and all before it are dealt with. That is saved in the background."""
        self._worker().commit(change)

    def commit_only(self, change: Change) -> None:
        """Says so of this change alone, for changes that are dealt with at once and finish in any order."""
        self._worker().commit(change, with_earlier=False)

    def _worker(self) -> GroupWorker:
        if not self._workers.get():
            raise ValueError("give commit() a change that this worker has yielded")
        return self._workers.get()[0]

    def _begin_loop(self) -> GroupWorker:
        if self._workers.get():
            raise RuntimeError(
                "a worker has only one loop; call work() again, or to take a few changes at a time, "
                "keep iter(client.work(...))"
            )
        self._workers.get().append(self._new_worker())
        return self._workers.get()[0]


class Work(_SingleLoop):
    """A worker's changes. The loop over them joins the group, and leaves it when it ends."""

    def __init__(
        self,
        threads: ProcessLocal[LoopThread],
        new_worker: Callable[[], GroupWorker],
        auto_commit: bool | None,
    ) -> None:
        super().__init__(new_worker, auto_commit)
        self._threads = threads
        # The generator of calls of `next`, until a loop takes it over.
        self._held: Generator[Change, None, None] | None = None
        self._begun = weakref.WeakSet[Generator[Change, None, None]]()

    def __iter__(self) -> Iterator[Change]:
        changes = self._held or self._join()
        self._held = None
        return changes

    def __next__(self) -> Change:
        self._held = self._held or self._join()
        return next(self._held)

    def close(self) -> None:
        for worker in self._workers.get():
            thread = self._threads.get()
            with _unless_client_is_closed(thread):
                if thread.is_current():
                    thread.call_soon(worker.begin_leaving)
                else:
                    thread.run(worker.leave())
        for changes in self._begun:
            # One that another thread is waiting for ends by itself, since its worker has left.
            with suppress(ValueError):
                changes.close()

    def _join(self) -> Generator[Change, None, None]:
        worker = self._begin_loop()
        changes = until_client_is_closed(self._threads.get(), worker.changes(self._auto_commit))
        self._begun.add(changes)
        return changes


def until_client_is_closed(
    thread: LoopThread, items: AsyncGenerator[T, None]
) -> Generator[T, None, None]:
    with _unless_client_is_closed(thread):
        yield from thread.iterate(items)


@contextmanager
def _unless_client_is_closed(thread: LoopThread) -> Iterator[None]:
    """Ends a block without an error if the client is closed, which makes the workers leave."""
    try:
        yield
    except (RuntimeError, CancelledError):
        if not thread.is_closed:
            raise


class AsyncWork(_SingleLoop):
    """Like `Work`, for asyncio."""

    def __init__(self, new_worker: Callable[[], GroupWorker], auto_commit: bool | None) -> None:
        super().__init__(new_worker, auto_commit)
        self._held: AsyncGenerator[Change, None] | None = None
        self._begun = weakref.WeakSet[AsyncGenerator[Change, None]]()

    def __aiter__(self) -> AsyncIterator[Change]:
        changes = self._held or self._join()
        self._held = None
        return changes

    async def __anext__(self) -> Change:
        self._held = self._held or self._join()
        return await anext(self._held)

    async def aclose(self) -> None:
        for worker in self._workers.get():
            await worker.leave()
        for changes in list(self._begun):
            # One that another task is waiting for ends by itself, since its worker has left.
            if not changes.ag_running:  # type: ignore[attr-defined]
                await changes.aclose()

    def _join(self) -> AsyncGenerator[Change, None]:
        changes = self._begin_loop().changes(self._auto_commit)
        self._begun.add(changes)
        return changes
