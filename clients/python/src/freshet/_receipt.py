"""The future that the plain client's `append` returns."""

from concurrent.futures import Future

from ._loop_thread import LoopThread


class Receipt(Future[int]):
    """A future that refuses to be waited for on the one thread that can settle it."""

    def __init__(self, thread: LoopThread) -> None:
        super().__init__()
        self._thread = thread
        self.set_running_or_notify_cancel()

    def set_result(self, result: int) -> None:
        self._thread.wanted_lock = self._condition
        super().set_result(result)

    def set_exception(self, exception: BaseException | None) -> None:
        self._thread.wanted_lock = self._condition
        super().set_exception(exception)

    def cancelled(self) -> bool:
        """A running future cannot be cancelled, so the loop needs no lock to ask."""
        return False

    def result(self, timeout: float | None = None) -> int:
        self._check_wait(timeout)
        return super().result(timeout)

    def exception(self, timeout: float | None = None) -> BaseException | None:
        self._check_wait(timeout)
        return super().exception(timeout)

    def _check_wait(self, timeout: float | None) -> None:
        if timeout is None and self._thread.is_current() and not self.done():
            self._thread.check_may_wait()
