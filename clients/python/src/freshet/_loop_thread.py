"""An event loop on a thread of its own, and blocking calls into it."""

import asyncio
import concurrent.futures.thread  # Once the program has begun to exit, this cannot be imported.
import threading
from collections.abc import AsyncGenerator, Callable, Coroutine, Generator
from typing import Any, TypeVar, TypeVarTuple

from ._process import current_process

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

_CLOSED = "the client is closed; make another"


class _ExitProofLoop(asyncio.SelectorEventLoop):
    """A loop that can still resolve names and get tokens while the program exits.

    Python's executors have shut down by then, and some versions start no threads either.
    """

    def run_in_executor(
        self, executor: object, func: Callable[[*Arguments], T], *args: *Arguments
    ) -> asyncio.Future[T]:
        outcome: concurrent.futures.Future[T] = concurrent.futures.Future()
        outcome.set_running_or_notify_cancel()

        def call() -> None:
            try:
                outcome.set_result(func(*args))
            except Exception as error:  # noqa: BLE001
                outcome.set_exception(error)

        try:
            threading.Thread(target=call, name="freshet call", daemon=True).start()
        except RuntimeError:
            call()
        return asyncio.wrap_future(outcome, loop=self)


class LoopThread:
    def __init__(self) -> None:
        self.loop = _ExitProofLoop()
        self._process = current_process()
        self._thread = threading.Thread(target=self._serve, name="freshet", daemon=True)
        self._stopping = asyncio.Event()
        self.is_closed = False
        # Held while work is handed to the loop, so that none arrives once nothing would finish it.
        # Both locks are reentrant, since a signal's handler may call `close`.
        self._handing_over = threading.RLock()
        self._closing = threading.RLock()
        self._thread.start()

    def _serve(self) -> None:
        # The runner cancels what is left at the end, which wakes the threads that wait for it.
        with asyncio.Runner(loop_factory=lambda: self.loop) as runner:
            runner.run(self._stopping.wait())

    def close(self, last_work: Callable[[], Coroutine[Any, Any, None]]) -> None:
        """Refuses all further work, runs `last_work` behind what was accepted, and stops."""
        with self._closing:
            with self._handing_over:
                if self.is_closed:
                    return
                self.is_closed = True
            try:
                _wait_for(asyncio.run_coroutine_threadsafe(last_work(), self.loop))
            finally:
                self.loop.call_soon_threadsafe(self._stopping.set)
                self._thread.join()

    def call_soon(self, callback: Callable[[*Arguments], None], *args: *Arguments) -> None:
        with self._handing_over:
            if self.is_closed:
                raise RuntimeError(_CLOSED)
            self.loop.call_soon_threadsafe(callback, *args)

    def run(self, work: Coroutine[Any, Any, T]) -> T:
        if self._process != current_process():
            work.close()
            raise RuntimeError("this reading began before fork(); begin another in this process")
        with self._handing_over:
            if self.is_closed:
                work.close()
                raise RuntimeError(_CLOSED)
            future = asyncio.run_coroutine_threadsafe(work, self.loop)
        return _wait_for(future)

    def iterate(self, items: AsyncGenerator[T, None]) -> Generator[T, None, None]:
        """Yields the items. If they are dropped unfinished, the event loop closes their generator."""

        async def next_item() -> T | None:
            return await anext(items, None)

        while (item := self.run(next_item())) is not None:
            yield item


def _wait_for(future: concurrent.futures.Future[T]) -> T:
    try:
        return future.result()
    finally:
        # After Ctrl-C, the work is still going on.
        future.cancel()
