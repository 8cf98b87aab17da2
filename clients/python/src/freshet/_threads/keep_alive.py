"""Keeps a thread with a TTL from expiring under a run that stores nothing for a long time."""

import asyncio
import weakref
from collections.abc import Awaitable, Callable
from contextlib import suppress
from contextvars import Context
from typing import Self

from .._error import FreshetError
from .stack import nearest_call
from .thread import ThreadDeleted

_RENEWALS_PER_TTL = 4


class KeepAlive:
    def __init__(self, loop: object) -> None:
        self._graph_loop = weakref.ref(loop)
        self._has_ended = False
        self._task: asyncio.Task[None] | None = None

    @classmethod
    def of_calling_graph(cls, is_awaited: bool) -> Self | None:
        """LangGraph tells no saver that a run has ended. But its loop loads as it is entered, and has an `ExitStack`."""
        frame = nearest_call("__aenter__" if is_awaited else "__enter__")
        loop = frame.f_locals.get("self") if frame else None
        if loop is None or not hasattr(loop, "checkpointer") or not hasattr(loop, "stack"):
            return None
        loop.stack.callback((own := cls(loop))._end)
        return own

    def begin(self, ttl: float, renew: Callable[[], Awaitable[None]]) -> None:
        """`renew` is a method, whose object is not kept: a loop that fails as it is entered never exits."""
        work = self._keep_renewing(ttl, weakref.WeakMethod(renew))
        self._task = asyncio.create_task(work, context=Context())
        if self._has_ended:
            self._end()

    @property
    def _has_been_entered(self) -> bool:
        """Only such a loop is sure to exit. One that has failed sooner stays until it is collected."""
        return getattr(self._graph_loop(), "status", "input") != "input"

    def _end(self) -> None:
        self._has_ended = True
        if self._task:
            # The task's event loop may have been closed.
            with suppress(RuntimeError):
                self._task.get_loop().call_soon_threadsafe(self._task.cancel)

    async def _keep_renewing(
        self, ttl: float, method: "weakref.WeakMethod[Callable[[], Awaitable[None]]]"
    ) -> None:
        while True:
            await asyncio.sleep(ttl / _RENEWALS_PER_TTL)
            if not (renew := method()):
                return
            if self._has_been_entered:
                with suppress(FreshetError, ThreadDeleted):
                    await renew()
            del renew
