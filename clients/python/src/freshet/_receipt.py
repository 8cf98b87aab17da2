"""The future that the plain client's `append` returns."""

from concurrent.futures import Future

from ._error import FreshetError
from ._loop_thread import LoopThread
from ._stream_queue import Outcome


class Receipt(Future[int]):
    """A future that refuses to be waited for on a thread that it needs to be settled."""

    def __init__(self, thread: LoopThread) -> None:
        super().__init__()
        self._thread = thread
        self.set_running_or_notify_cancel()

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
