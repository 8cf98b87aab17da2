"""Chooses the node for a request: its stream's owner if that is within reach, or else any.

The map is only a hint, since any node relays. It is fetched in the background, so no call waits for
it, and an owner gets calls only once it has answered a request for the map itself.
"""

import asyncio
import math
import re
from bisect import bisect_right
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from ipaddress import ip_address
from time import monotonic
from typing import Any

import httpx
from xxhash import xxh3_64_intdigest

from . import _timing
from ._error import FreshetError

# A client that makes fewer calls than this would spend more on the map than it saves.
_CALLS_BEFORE_THE_MAP = 16
# A scheme, a host and perhaps a port.
_NODE_URL = re.compile(r"https?://[\w.:\[\]-]+", re.ASCII)
# The `turn` of a request for the map.
_FOR_THE_MAP = -1
# What a request for the map raises if it fails, or if its answer is something else.
_NO_MAP = (FreshetError, httpx.HTTPError, httpx.InvalidURL, LookupError, TypeError, ValueError)


@dataclass(frozen=True, slots=True)
class Route:
    """Where one request goes."""

    url: str
    cluster: str | None
    """For a node that only the map has named: the cluster that it must be of."""
    turn: int | None
    """How often the client had moved on. A request to an owner has none."""


@dataclass(frozen=True, slots=True)
class _Table:
    """The map, ready for use."""

    cluster: str
    position: int
    seed: int
    starts: list[int]
    owners: list[str | None]
    trusted: set[str]


def _is_on_loopback(url: str) -> bool:
    """Whether the URL's host means the machine that uses it, whichever that is."""
    host = httpx.URL(url).host
    try:
        address = ip_address(host)
    except ValueError:
        return host.rstrip(".").rpartition(".")[2] == "localhost"
    address = getattr(address, "ipv4_mapped", None) or address
    return address.is_loopback or address.is_unspecified


class Router:
    def __init__(
        self,
        given: Sequence[str],
        direct: bool,
        get_map: Callable[[Route], Awaitable[Any]],
    ) -> None:
        self._given = given
        self._get_map = get_map
        self._wants_map = direct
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
        task = self._refreshing
        if task and task.get_loop() is asyncio.get_running_loop() and task.cancel():
            await asyncio.wait([task])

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

    def next_after(self, route: Route) -> Route | None:
        """The node that the client would stay with if it left this one, if it has another."""
        nodes = self._nodes()
        place = nodes.index(route.url) + 1 if route.url in nodes else 0
        url = nodes[place % len(nodes)]
        return None if url == route.url else self._route_to(url, route.turn)

    def note_call(self) -> None:
        """Keeps the map fresh for as long as the client makes calls that could go to owners."""
        self._calls += 1
        if self._calls >= _CALLS_BEFORE_THE_MAP:
            self._refresh_if_older_than(_timing.REFRESH_MAP_EVERY)

    def move_on_after(self, error: FreshetError, route: Route) -> None:
        """Leaves a node after an error that another may not give.

        After `overloaded` the client stays, since any other node would only relay to this one.
        """
        # A node that is slow to give the map may only be busy, and relaying would add to its work.
        if route.turn == _FOR_THE_MAP or error.code not in ("unavailable", "unknown"):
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

    def _is_away(self) -> bool:
        return self.route().url not in self._given

    def _route_to(self, url: str, turn: int | None) -> Route:
        return Route(url, None if url in self._given else self._table.cluster, turn)

    def _refresh_if_older_than(self, age: float, suspect: str | None = None) -> None:
        is_idle = self._refreshing is None or self._refreshing.done()
        if self._wants_map and is_idle and monotonic() - self._refreshed_at >= age:
            self._refreshing = asyncio.create_task(self._refresh(suspect))

    async def _refresh(self, suspect: str | None) -> None:
        # All nodes take turns, since one that is cut off from the others answers with an old map.
        nodes = [url for url in self._nodes() if url != suspect] or self._nodes()
        await self._try_fetch_map(nodes[self._refreshes % len(nodes)])
        home = self._given[0]
        if self._is_away() and home != suspect and await self._try_fetch_map(home):
            while self._is_away():
                self._turn += 1
        await asyncio.gather(
            *map(self._probe, self._table.trusted - self._reached - {suspect or ""})
        )
        self._refreshes += 1
        self._refreshed_at = max(self._refreshed_at, monotonic())

    async def _probe(self, owner: str) -> None:
        if await self._try_fetch_map(owner) and owner in self._table.trusted:
            self._reached.add(owner)

    async def _try_fetch_map(self, url: str) -> bool:
        """Whether the node has given a map that is up to date. Without any, the nodes relay."""
        try:
            return await self._fetch_map(url)
        except _NO_MAP as error:
            if isinstance(error, FreshetError) and error.code == "forbidden" and not self._reached:
                self._refreshed_at = monotonic() + _timing.FORBIDDEN_MAP_PAUSE
            return False

    async def _fetch_map(self, url: str) -> bool:
        fields = await self._get_map(self._route_to(url, _FOR_THE_MAP))
        cluster, position, shards = fields["cluster"], int(fields["position"]), fields["shards"]
        if not cluster or not shards:
            raise ValueError("this is no map")
        # Only a node that the client was given answers for another cluster, as after a restore.
        if cluster == self._table.cluster and position <= self._table.position:
            return position == self._table.position
        starts = [int(shard["start"], 16) for shard in shards]
        owners = [shard["url"] for shard in shards]
        trusted = {owner for owner in set(owners) if owner and self._trusts(owner)}
        self._table = _Table(cluster, position, int(fields["seed"], 16), starts, owners, trusted)
        self._reached &= trusted
        return True

    def _trusts(self, url: str) -> bool:
        if url in self._given or not _NODE_URL.fullmatch(url):
            return url in self._given
        # Nodes behind a proxy that ends TLS may advertise plain URLs, which would expose the token.
        exposes_token = url.startswith("http:") and any(
            it.startswith("https:") for it in self._given
        )
        # A remote node's loopback address would lead to whatever runs on the client's machine.
        is_astray = _is_on_loopback(url) and not any(map(_is_on_loopback, self._given))
        return not exposes_token and not is_astray
