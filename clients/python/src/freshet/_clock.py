"""The clock by which a call's patience runs out."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from time import monotonic

from . import _timing


class AwakeClock:
    """Stands still while the program does, as when it is stopped, or is a suspended function.

    No node is to blame for that time. The clock keeps pace only inside `running`.
    """

    def __init__(self) -> None:
        self._last_read_at = monotonic()
        self._awake = 0.0

    def now(self) -> float:
        now = monotonic()
        self._awake += min(now - self._last_read_at, _timing.LONGEST_TICK)
        self._last_read_at = now
        return self._awake

    @contextmanager
    def running(self) -> Iterator[None]:
        loop = asyncio.get_running_loop()
        timer: asyncio.TimerHandle

        def tick() -> None:
            nonlocal timer
            self.now()
            timer = loop.call_later(_timing.TICK, tick)

        timer = loop.call_later(_timing.TICK, tick)
        try:
            yield
        finally:
            timer.cancel()
            self.now()
