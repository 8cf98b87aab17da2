"""The future that the plain client's `append` returns."""

from _thread import RLock
from concurrent.futures import Future
from threading import Condition

from ._error import FreshetError
from ._loop_thread import LoopThread
from ._stream_queue import Outcome


class _LightCondition(RLock):  # type: ignore[misc]
    """A `Condition` that is its own lock. To make and enter a real one takes a tenth of a record's CPU."""

    __slots__ = ("_waiters",)
    wait = Condition.wait
    notify = Condition.notify

    def notify_all(self) -> None:
        if self._waiters:  # type: ignore[attr-defined]
            Condition.notify_all(self)  # type: ignore[arg-type]


class Receipt(Future[int]):
    """A future that refuses to be waited for on a thread that it needs to be settled."""

    def __init__(self, thread: LoopThread) -> None:
        # What `Future.__init__` and `set_running_or_notify_cancel` do.
        self._condition = _LightCondition()  # type: ignore[assignment]
        self._condition._waiters = []  # type: ignore[attr-defined]
        self._state = "RUNNING"
        self._result = self._exception = None
        self._waiters = []
        self._done_callbacks: list[object] = []
        self._thread = thread

    def settle_soon(self, outcome: Outcome) -> None:
        if isinstance(outcome, FreshetError):
            self._thread.callbacks.call_soon(self.set_exception, outcome)
        else:
            self._thread.callbacks.call_soon(self.set_result, outcome)

    def result(self, timeout: float | None = None) -> int:
        self._check_wait(timeout)
        return super().result(timeout)

    def exception(self, timeout: float | None = None) -> BaseException | None:
        self._check_wait(timeout)
        return super().exception(timeout)

    def _check_wait(self, timeout: float | None) -> None:
        if timeout is None and self._thread.is_current() and not self.done():
            self._thread.check_may_wait()
