"""Chooses the node for a request: its stream's owner if that is trusted and within reach, or any.

The map is only a hint, since any node relays. It is fetched in the background, so no call waits for
it, and an owner gets calls only once it has answered a request for the map itself.
"""

import asyncio
import math
import re
from bisect import bisect_right
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from time import monotonic
from typing import Any

from xxhash import xxh3_64_intdigest

from . import _timing
from ._error import FreshetError

# A client that makes fewer calls than this would spend more on the map than it saves.
_CALLS_BEFORE_THE_MAP = 16
# A scheme, a host and perhaps a port.
_NODE_PATTERN = re.compile(r"https?://[\w.*:\[\]-]+", re.ASCII)
# What a request for the map raises if it fails, or if its answer is something else.
_NO_MAP = (FreshetError, LookupError, TypeError, ValueError)


@dataclass(frozen=True, slots=True)
class Route:
    """Where one request goes."""

    url: str
    cluster: str | None
    """For a node that only the map has named: the cluster that it must be of."""
    turn: int | None
    """How often the client had moved on. A request to an owner has none, and one for the map -1."""


@dataclass(frozen=True, slots=True)
class _Table:
    """The map, ready for use."""

    cluster: str
    position: int
    seed: int
    starts: list[int]
    owners: list[str | None]
    trusted: set[str]


def parse_pattern(text: str) -> re.Pattern[str]:
    """In a pattern, `*` stands for one part of a name or an address, or for a port."""
    if not _NODE_PATTERN.fullmatch(pattern := text.removesuffix("/")):
        raise ValueError(f"{text} is no pattern for nodes; give one such as http://10.0.1.*:4437")
    return re.compile(
        r"[a-z\d-]+".join(map(re.escape, pattern.split("*"))), re.ASCII | re.IGNORECASE
    )


class Router:
    def __init__(
        self,
        given: Sequence[str],
        patterns: Sequence[re.Pattern[str]],
        get_map: Callable[[Route], Awaitable[Any]],
    ) -> None:
        self._given = given
        self._patterns = patterns
        self._get_map = get_map
        self._wants_map = len(given) > 1 or bool(patterns)
        self._table = _Table("", 0, 0, [], [], set())
        # The owners that have answered, and have not failed since.
        self._reached: set[str] = set()
        self._turn = 0
        self._calls = 0
        self._refreshes = 0
        self._refreshing: asyncio.Task[None] | None = None
        self._refreshed_at = -math.inf

    async def aclose(self) -> None:
        self._wants_map = False
        if self._refreshing and self._refreshing.cancel():
            await asyncio.wait([self._refreshing])

    def owner_of(self, stream: str) -> str | None:
        """The URL of the stream's owner, unless the client does not know it, or cannot use it."""
        if not self._reached:
            return None
        table = self._table
        place = bisect_right(table.starts, xxh3_64_intdigest(stream.encode(), table.seed))
        owner = table.owners[place - 1]
        return owner if owner in self._reached else None

    def route(self, owner: str | None = None) -> Route:
        """The route to `owner` if that is within reach, or else to the node that the client stays with."""
        if owner is not None and owner in self._reached:
            return self._route_to(owner, None)
        nodes = self._nodes()
        return self._route_to(nodes[self._turn % len(nodes)], self._turn)

    def note_call(self) -> None:
        """Keeps the map fresh for as long as the client makes calls that could go to owners."""
        self._calls += 1
        if self._calls >= _CALLS_BEFORE_THE_MAP:
            self._refresh_if_older_than(_timing.REFRESH_MAP_EVERY)

    def move_on_after(self, error: FreshetError, route: Route) -> None:
        """Leaves a node after an error that another may not give.

        After `overloaded` the client stays, since any other node would only relay to this one.
        """
        if error.code not in ("unavailable", "unknown"):
            return
        if route.turn in (None, self._turn) and self.route().url == route.url:
            self._turn += 1
        self._reached.discard(route.url)

    @contextmanager
    def watching(self, route: Route, give_up: Callable[[], None]) -> Iterator[None]:
        """Calls `give_up` if a request to an owner is slow, and that node has lost its shards.

        A frozen node would otherwise hold the request until its timeout.
        """
        loop = asyncio.get_running_loop()
        timer: asyncio.TimerHandle | None

        def check() -> None:
            nonlocal timer
            if route.url not in self._table.trusted:
                return give_up()
            self._refresh_if_older_than(_timing.MAP_TIMEOUT / 2, route.url)
            timer = loop.call_later(_timing.MAP_TIMEOUT / 2, check)

        timer = loop.call_later(2 * _timing.MAP_TIMEOUT, check) if route.turn is None else None
        try:
            yield
        finally:
            if timer:
                timer.cancel()

    def _nodes(self) -> list[str]:
        """The nodes that the client was given, and then the others that it has reached."""
        return [*self._given, *sorted(self._reached.difference(self._given))]

    def _route_to(self, url: str, turn: int | None) -> Route:
        return Route(url, None if url in self._given else self._table.cluster, turn)

    def _refresh_if_older_than(self, age: float, suspect: str | None = None) -> None:
        is_idle = self._refreshing is None or self._refreshing.done()
        if self._wants_map and is_idle and monotonic() - self._refreshed_at >= age:
            self._refreshing = asyncio.create_task(self._refresh(suspect))

    async def _refresh(self, suspect: str | None) -> None:
        nodes = [url for url in self._nodes() if url != suspect] or self._nodes()
        # Without a map, as for a token that may not see it, the nodes relay.
        with suppress(*_NO_MAP):
            await self._fetch_map(nodes[self._refreshes % len(nodes)])
        await asyncio.gather(
            *map(self._probe, self._table.trusted - self._reached - {suspect or ""})
        )
        self._refreshes += 1
        self._refreshed_at = monotonic()

    async def _probe(self, owner: str) -> None:
        with suppress(*_NO_MAP):
            await self._fetch_map(owner)
            if owner in self._table.trusted:
                self._reached.add(owner)

    async def _fetch_map(self, url: str) -> None:
        """Takes a node's map if it is the newest. It raises unless the node has answered with one."""
        fields = await self._get_map(self._route_to(url, -1))
        cluster, position, shards = fields["cluster"], int(fields["position"]), fields["shards"]
        if not cluster or not shards:
            raise ValueError("this is no map")
        # Only a node that the client was given answers for another cluster, as after a restore.
        if cluster == self._table.cluster and position <= self._table.position:
            return
        starts = [int(shard["start"], 16) for shard in shards]
        owners = [shard["url"] for shard in shards]
        trusted = {owner for owner in set(owners) if owner and self._trusts(owner)}
        self._table = _Table(cluster, position, int(fields["seed"], 16), starts, owners, trusted)
        self._reached &= trusted

    def _trusts(self, url: str) -> bool:
        return url in self._given or any(pattern.fullmatch(url) for pattern in self._patterns)
