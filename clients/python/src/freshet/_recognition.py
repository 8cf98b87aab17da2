"""The check that an address from the map leads to the map's cluster.

A URL in the map is what a node calls itself. From here it may lead to a stranger, or a stranger may
have taken it since. So an address gets a token or a record only once it has accepted the cluster's
ID, and refused another. That is checked before each new connection. A proxy or a caller's transport
may hide its connections, so a request through httpx also checks after a short silence.
"""

import asyncio
from collections.abc import Awaitable, Callable
from time import time

import httpx

from . import _timing
from ._error import FreshetError

# The status of a node that is asked for another cluster than its own.
_MISDIRECTED = 421


class Recognitions:
    def __init__(self, ask: Callable[[str, str], Awaitable[int]]) -> None:
        """`ask` gives the status with which a URL answers for a cluster's ID, without the token."""
        self._ask = ask
        # By the time of day, since other clocks stand still while the machine is suspended.
        self._heard_at: dict[str, float] = {}
        self._checks: dict[str, asyncio.Task[bool]] = {}

    def is_current(self, url: str) -> bool:
        """Whether the address has passed its check, and has kept answering since."""
        return abs(time() - self._heard_at.get(url, 0)) < _timing.RECOGNITION_LASTS

    def note_answer(self, url: str) -> None:
        if self.is_current(url):
            self._heard_at[url] = time()

    async def check(self, url: str, cluster: str) -> None:
        """Raises unless a node of `cluster` is at the address. Callers who wait share one check."""
        if url not in self._checks:
            self._checks[url] = asyncio.create_task(self._check_now(url, cluster))
            self._checks[url].add_done_callback(lambda _: self._checks.pop(url))
        if not await asyncio.shield(self._checks[url]):
            raise FreshetError("unavailable", f"no node of this cluster answers at {url}")

    async def aclose(self) -> None:
        if running := [check for check in self._checks.values() if check.cancel()]:
            await asyncio.wait(running)

    async def _check_now(self, url: str, cluster: str) -> bool:
        self._heard_at.pop(url, None)
        try:
            if await self._ask(url, "none") != _MISDIRECTED or await self._ask(url, cluster) >= 300:
                return False
        except (httpx.HTTPError, httpx.InvalidURL):
            return False
        self._heard_at[url] = time()
        return True
