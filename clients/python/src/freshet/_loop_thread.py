"""An event loop on a thread of its own, and blocking calls into it.

gevent replaces threads, queues and selectors, perhaps only after this is imported. So their classes
are looked up when they are used.
"""

import asyncio
import concurrent.futures.thread  # Once the program has begun to exit, this cannot be imported.
import logging
import queue
import threading
from collections import deque
from collections.abc import AsyncGenerator, Callable, Coroutine, Generator
from contextlib import suppress
from typing import Any, TypeVar, TypeVarTuple

from . import _timing
from ._callback_thread import CallbackThread
from ._greenlets import keep_loops_to_their_greenlets
from ._process import current_process

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

_CLOSED = "the client is closed; make another"
_LOGGERS_ON_THE_LOOP = ["asyncio", "httpx"] + [
    f"httpcore.{part}" for part in ("connection", "http11", "http2", "proxy", "socks")
]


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


def _is_from_elsewhere(_: logging.LogRecord) -> bool:
    """Keeps the loop from logging. A handler may hold its lock while it waits for this very loop."""
    return not isinstance(asyncio._get_running_loop(), _ExitProofLoop)


for _name in _LOGGERS_ON_THE_LOOP:
    logging.getLogger(_name).addFilter(_is_from_elsewhere)


class LoopThread:
    """Runs the work that it is handed until it is closed, and then `last_work`.

    A signal's handler may call `close` while the thread that it has interrupted holds a lock. So the
    loop takes none of the callers' locks, and they wait for it on a `SimpleQueue`, which is reentrant.
    Futures have locks too, so the loop leaves them to `callbacks`.
    """

    def __init__(self, last_work: Callable[[], Coroutine[Any, Any, None]]) -> None:
        keep_loops_to_their_greenlets(_ExitProofLoop)
        self.loop = _ExitProofLoop()
        self._process = current_process()
        self._thread = threading.Thread(
            target=self._serve, args=[last_work], name="freshet", daemon=True
        )
        self._stopping = asyncio.Event()
        self.is_closed = False
        # Held while work is handed to the loop, so that none arrives once nothing would finish it.
        self._handing_over = threading.RLock()
        # The same for the client's own threads, which must wait for no lock that a caller can hold.
        self._handing_over_within = threading.RLock()
        # The calls that other threads have handed over. To wake the loop for each would cost more
        # than a record does, so the loop polls while they keep coming. Only the loop sets that timer.
        self._inbox: deque[tuple[Callable[..., None], tuple[Any, ...]]] = deque()
        self._poll: asyncio.TimerHandle | None = None
        self._has_stopped = False
        # A queue for each call of `close` that waits for the loop to stop.
        self._closers: list[queue.SimpleQueue[None]] = []
        self._failure: BaseException | None = None
        # Whether a call of `close` has seen the closing through.
        self._has_reported = False
        self.callbacks = CallbackThread()
        self._thread.start()

    def _serve(self, last_work: Callable[[], Coroutine[Any, Any, None]]) -> None:
        try:
            # The runner cancels what is left at the end, which wakes the threads that wait for it.
            with asyncio.Runner(loop_factory=lambda: self.loop) as runner:
                runner.run(self._stopping.wait())
                # A callback that has found the client open gets its work in first.
                with self._handing_over_within:
                    pass
                self.loop.call_soon(self._take_calls)
                runner.run(last_work())
        except BaseException as error:  # noqa: BLE001
            self._failure = error
        self.is_closed = True
        self.callbacks.stop_soon()
        self._has_stopped = True
        for closer in self._closers:
            closer.put(None)

    @property
    def is_finished(self) -> bool:
        """Whether nothing is left for another call of `close` to wait for, or to raise."""
        return self._has_reported and self.callbacks.has_stopped

    def is_current(self) -> bool:
        """Whether the caller is on the loop's thread, or on that of the futures' callbacks."""
        # A later thread can get the same identifier.
        is_on_loop = threading.get_ident() == self._thread.ident and not self._has_stopped
        return is_on_loop or self.callbacks.is_current()

    def check_may_wait(self) -> None:
        """Raises if the caller would wait for the client on one of the client's own threads."""
        if self.is_current():
            raise RuntimeError("a callback cannot wait for its client; do this on another thread")

    def close(self, callback_patience: float = _timing.CALLBACK_PATIENCE) -> None:
        """Refuses all further work, and waits for `last_work`, which runs behind what was accepted.

        Every call that waits raises its failure. The closing goes on if a call is interrupted.
        """
        if self.is_finished:
            return
        self.check_may_wait()
        had_reported = self._has_reported
        with self._handing_over:
            self.is_closed = True
        with suppress(RuntimeError):  # The loop has stopped already.
            self.loop.call_soon_threadsafe(self._stopping.set)
        stopped: queue.SimpleQueue[None] = queue.SimpleQueue()
        self._closers.append(stopped)
        if not self._has_stopped:
            stopped.get()
        self.callbacks.catch_up(callback_patience)
        self._has_reported = True
        if self._failure and not had_reported:
            raise self._failure

    def call_soon(self, callback: Callable[[*Arguments], None], *args: *Arguments) -> None:
        """Has the loop call `callback` in its turn, within a poll and before `last_work`, or raises."""
        call = (callback, args)
        with self._handing_over_within if self.is_current() else self._handing_over:
            if self.is_closed:
                raise RuntimeError(_CLOSED)
            self._inbox.append(call)
            if self._poll is None:
                self._wake()
        # A handler may have closed the loop since the check.
        if self._has_stopped and call in self._inbox.copy():
            raise RuntimeError(_CLOSED)

    def _wake(self) -> None:
        with suppress(RuntimeError):  # The loop has stopped already.
            self.loop.call_soon_threadsafe(self._take_calls)

    def _take_calls(self) -> None:
        # The timer goes first. So a thread that has seen it, and has woken nobody, is served below.
        if self._poll:
            self._poll.cancel()
        self._poll = None
        if count := len(self._inbox):
            self._poll = self.loop.call_later(_timing.POLL_EVERY, self._take_calls)
        for _ in range(count):
            callback, args = self._inbox.popleft()
            callback(*args)

    def run(self, work: Coroutine[Any, Any, T]) -> T:
        ended: queue.SimpleQueue[asyncio.Task[T]] = queue.SimpleQueue()
        cancel = self._hand_over(work, ended.put)
        try:
            task = ended.get()
        except BaseException:
            # After Ctrl-C, the work is still going on.
            cancel()
            raise
        if task.cancelled():
            raise concurrent.futures.CancelledError
        return task.result()

    async def run_from_loop(self, work: Coroutine[Any, Any, T]) -> T:
        """Like `run`, for a caller on another event loop. No thread waits meanwhile."""
        caller = asyncio.get_running_loop()
        ended: asyncio.Future[asyncio.Task[T]] = caller.create_future()

        def settle(task: asyncio.Task[T]) -> None:
            if not ended.done():
                ended.set_result(task)

        def report(task: asyncio.Task[T]) -> None:
            with suppress(RuntimeError):  # The caller's loop is closed.
                caller.call_soon_threadsafe(settle, task)

        cancel = self._hand_over(work, report)
        try:
            task = await ended
        except asyncio.CancelledError:
            cancel()
            raise
        if task.cancelled():
            raise RuntimeError(_CLOSED)
        return task.result()

    def _hand_over(
        self, work: Coroutine[Any, Any, T], on_end: Callable[[asyncio.Task[T]], None]
    ) -> Callable[[], None]:
        """Starts `work` on the loop, and gives a function that cancels it from any thread."""
        if self._process != current_process():
            work.close()
            raise RuntimeError("this reading began before fork(); begin another in this process")
        started: list[asyncio.Task[T]] = []

        def start() -> None:
            started.append(self.loop.create_task(work))
            started[0].add_done_callback(on_end)

        def cancel() -> None:
            self._take_calls()
            started[0].cancel()

        def cancel_soon() -> None:
            with suppress(RuntimeError):
                self.loop.call_soon_threadsafe(cancel)

        try:
            self.check_may_wait()
            self.call_soon(start)
            self._wake()
        except RuntimeError:
            work.close()
            raise
        return cancel_soon

    def iterate(self, items: AsyncGenerator[T, None]) -> Generator[T, None, None]:
        """Yields the items. If they are dropped unfinished, the event loop closes their generator."""

        async def next_item() -> T | None:
            return await anext(items, None)

        while (item := self.run(next_item())) is not None:
            yield item
