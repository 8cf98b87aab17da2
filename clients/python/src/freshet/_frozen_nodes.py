"""Tells a frozen node from a busy one, so that a request need not wait for its timeout.

Both leave a request unanswered, and to hang up on a busy node would only add to its work. But a node
that is running answers a probe on another connection at once. So an overdue request has its address
probed.

Behind a balancer of connections, a probe may reach another node than the request has. So a round has
several probes, and half of them close their connections, to be balanced anew in the next round. The
others leave connections to running nodes for the retries.

A probe counts as unanswered only well after another of its round has been answered, by the same
address or by the client's next one. So a slow network is not blamed on a node.

A balancer soon gives a frozen node no new connections, and so no probes, while a retry may have gone
there just before. So a verdict stands for a while, and ends overdue requests without further probes.
"""

import asyncio
import math
from collections.abc import Callable, Coroutine
from time import monotonic
from typing import Any, TypeVar

from . import _timing
from ._router import Route

T = TypeVar("T")

_PROBES_IN_A_ROUND = 6
# A probe's lag is counted in this many ticks, so that a pause of the program is not blamed on a node.
_TICKS = 5

# Sends a request that a node answers without any work, and then closes its connection or not. Gives
# whether there was an answer.
Probe = Callable[[Route, bool], Coroutine[Any, Any, bool]]


class FrozenNodeDetector:
    """Each event loop has its own."""

    def __init__(self, probe: Probe) -> None:
        self._probe = probe
        # By address, what gives up each overdue request. An address is here while it is probed.
        self._overdue: dict[str, set[Callable[[], None]]] = {}
        # By address, when probes have last found a frozen node there.
        self._verdicts: dict[str, float] = {}
        self._tasks: set[asyncio.Task[Any]] = set()

    def watch(
        self,
        route: Route,
        next_after: Callable[[Route], Route | None],
        usual: float,
        give_up: Callable[[], None],
    ) -> Callable[[], None]:
        """Calls `give_up` if a wait is longer than `usual`, and a node at its address is frozen.

        Returns the function that ends the wait.
        """
        loop = asyncio.get_running_loop()
        timer: asyncio.TimerHandle

        def suspect() -> None:
            nonlocal timer
            verdict_age = monotonic() - self._verdicts.get(route.url, -math.inf)
            if verdict_age < _timing.FROZEN_VERDICT_STANDS:
                timer = loop.call_later(_timing.PROBE_LAG, give_up)
                return
            if route.url not in self._overdue:
                self._spawn(self._keep_probing(route, next_after(route)))
            self._overdue.setdefault(route.url, set()).add(give_up)

        def end() -> None:
            timer.cancel()
            self._overdue.get(route.url, set()).discard(give_up)

        timer = loop.call_later(usual, suspect)
        return end

    async def aclose(self) -> None:
        if running := [task for task in self._tasks if task.cancel()]:
            await asyncio.wait(running)

    def _spawn(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    async def _keep_probing(self, route: Route, next_route: Route | None) -> None:
        overdue = self._overdue[route.url]
        pause = _timing.FIRST_PROBE_PAUSE
        try:
            while overdue:
                if await self._has_frozen_node(route, next_route):
                    self._verdicts[route.url] = monotonic()
                    for give_up in overdue:
                        give_up()
                    return
                await asyncio.sleep(pause)
                pause = min(2 * pause, _timing.LONGEST_PROBE_PAUSE)
        finally:
            del self._overdue[route.url]

    async def _has_frozen_node(self, route: Route, next_route: Route | None) -> bool:
        """Makes one round of probes. Each ends by its own timeout."""
        own = [self._spawn(self._probe(route, it % 2 == 0)) for it in range(_PROBES_IN_A_ROUND)]
        left = {*own, self._spawn(self._probe(next_route, False))} if next_route else set(own)
        is_answered = False
        while not is_answered and not left.isdisjoint(own):
            done, left = await asyncio.wait(left, return_when=asyncio.FIRST_COMPLETED)
            is_answered = any(probe.result() for probe in done)
        for _ in range(_TICKS):
            _, silent = await asyncio.wait(own, timeout=_timing.PROBE_LAG / _TICKS)
            # A probe that fails has met no frozen node.
            if not silent:
                return False
        return True
