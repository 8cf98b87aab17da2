"""The thread that settles the plain client's futures, and so runs their callbacks.

Settling takes a future's lock, its waiters' and whatever its callbacks take. A signal's handler may
interrupt the holder of any of them, and then wait for the event loop. So the loop settles none.
"""

import logging
import math
import queue
import threading
from collections.abc import Callable
from typing import Any, TypeVar

T = TypeVar("T")

# The most calls that wait before `append` does, if callbacks are slower than appends.
_MAX_BACKLOG = 100_000


class CallbackThread:
    def __init__(self) -> None:
        # Each call with its argument, and at last `None`. A `SimpleQueue` is reentrant.
        self._calls: queue.SimpleQueue[tuple[Callable[[Any], None], Any] | None] = (
            queue.SimpleQueue()
        )
        self._calls_made = 0
        self.has_stopped = False
        self._thread = threading.Thread(target=self._serve, name="freshet callbacks", daemon=True)
        self._thread.start()

    def _serve(self) -> None:
        while call := self._calls.get():
            self._make(*call)
        self.has_stopped = True
        # These wake the callers of `catch_up` that have not seen that.
        while not self._calls.empty() and (call := self._calls.get()):
            self._make(*call)

    def _make(self, function: Callable[[T], None], argument: T) -> None:
        try:
            function(argument)
        except BaseException:
            # A future lets a callback's `SystemExit` through, and the other futures must not hang.
            logging.getLogger("freshet").exception("a future's callback has raised")
        self._calls_made += 1

    def is_current(self) -> bool:
        # A later thread can get the same identifier.
        return threading.get_ident() == self._thread.ident and not self.has_stopped

    def call_soon(self, function: Callable[[T], None], argument: T) -> None:
        self._calls.put((function, argument))

    def stop_soon(self) -> None:
        self._calls.put(None)

    def wait_for_room(self) -> None:
        if self._calls.qsize() > _MAX_BACKLOG:
            self.catch_up(math.inf)

    def catch_up(self, patience: float) -> None:
        """Waits for the calls so far. The main thread gives up on one that lasts for `patience`.

        Only that thread runs signals' handlers, so only it can hold a lock that the call waits for.
        """
        reached: queue.SimpleQueue[None] = queue.SimpleQueue()
        self.call_soon(reached.put, None)
        is_limited = patience < math.inf and threading.current_thread() is threading.main_thread()
        while not self.has_stopped:
            calls_made = self._calls_made
            try:
                reached.get(timeout=patience if is_limited else None)
                return
            except queue.Empty:
                if calls_made == self._calls_made:
                    return
