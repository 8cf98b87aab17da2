"""The connections to the nodes, of which each event loop of each process has its own."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from ssl import SSLContext
from urllib.request import getproxies

# httpx would import this at its first request, in whichever loops or greenlets get there together.
import httpcore  # noqa: F401
import httpx

from . import _timing
from ._frozen_nodes import FrozenNodeDetector
from ._http1 import Http1Connection
from ._names import NamesTransport
from ._process import ProcessLocal, current_process
from ._recognition import Recognitions
from ._router import Route
from ._sheltered import BeginRequest, ShelteredRequest

# The most calls in flight, tails aside. Each takes a connection.
_MAX_CALLS = 64


class Connections:
    def __init__(self, transport: httpx.AsyncBaseTransport | None, tls: SSLContext | None) -> None:
        self.calls = asyncio.Semaphore(_MAX_CALLS)
        self.renewing = asyncio.Lock()
        self.upload_turn = asyncio.Lock()
        self._tls = tls
        self._needs_httpx = transport is not None or bool(
            getproxies().keys() & {"http", "https", "all"}
        )
        if tls and not self._needs_httpx:
            transport = NamesTransport(tls)
        self.http = httpx.AsyncClient(
            timeout=httpx.Timeout(_timing.RESPONSE_TIMEOUT, connect=_timing.CONNECT_TIMEOUT),
            limits=httpx.Limits(max_connections=None, max_keepalive_connections=None),
            verify=self._tls or True,
            transport=transport,
        )
        # For each node, the idle connections for small calls, with the most recently used last.
        self._idle: dict[str, list[Http1Connection]] = {}
        self._room_for_requests = asyncio.Semaphore(_MAX_CALLS)
        self._requests: set[ShelteredRequest] = set()
        self._recognitions = Recognitions(self._ask_for_cluster)
        self.frozen_nodes = FrozenNodeDetector(self._probe)

    async def aclose(self) -> None:
        for request in self._requests:
            request.abandon()
        if self._requests:
            await asyncio.wait([request.task for request in self._requests])
        await self.frozen_nodes.aclose()
        await self._recognitions.aclose()
        for idle in self._idle.values():
            while idle:
                idle.pop().close()
        await self.http.aclose()

    def can_post_to(self, url: str) -> bool:
        """Whether `post` will do, since the request needs no transport, proxy or password."""
        return not (self._needs_httpx or "@" in url or self.http.is_closed)

    async def post(
        self, route: Route, path: str, headers: dict[str, str], body: bytes, method: str = "POST"
    ) -> tuple[int, dict[str, str], bytes]:
        idle = self._idle.setdefault(route.url, [])
        while idle and not idle[-1].is_usable():
            idle.pop().close()
        connection = idle.pop() if idle else await self._open(route)
        answer = await connection.exchange(method, path, headers, body)
        if self.http.is_closed:
            connection.close()
        idle.append(connection)
        return answer

    @asynccontextmanager
    async def stream(
        self,
        route: Route,
        method: str,
        path: str,
        headers: dict[str, str],
        body: str | None,
        timeout: float | None,
        on_event: Callable[[str], None],
    ) -> AsyncIterator[httpx.Response]:
        """Makes any request, through httpx."""

        async def trace(event: str, _: object) -> None:
            on_event(event)
            if event == "connection.connect_tcp.started":
                await self._check(route)

        if not self._recognitions.is_current(route.url):
            await self._check(route)
        async with self.http.stream(
            method,
            route.url + path,
            headers=headers,
            content=body,
            timeout=timeout or httpx.USE_CLIENT_DEFAULT,
            extensions={"trace": trace},
        ) as response:
            self._recognitions.note_answer(route.url)
            yield response

    @asynccontextmanager
    async def shelter(
        self, begin: BeginRequest, is_endless: bool, is_urgent: bool
    ) -> AsyncIterator[ShelteredRequest]:
        """Runs a request that `stream` makes, for as long as the caller stays."""
        # A cancelled caller gives up its place in `calls`, while its request may still be connecting.
        takes_room = not (is_endless or is_urgent)
        if takes_room:
            await self._room_for_requests.acquire()
        request = ShelteredRequest(begin, is_endless)
        self._requests.add(request)
        request.task.add_done_callback(lambda _: self._requests.remove(request))
        if takes_room:
            request.task.add_done_callback(lambda _: self._room_for_requests.release())
        try:
            yield request
        finally:
            request.abandon()

    async def _open(self, route: Route) -> Http1Connection:
        await self._check(route)
        tls = self._tls if route.url.startswith("https:") else None
        return await Http1Connection.open(httpx.URL(route.url), tls)

    async def _check(self, route: Route) -> None:
        """Raises if only the map has named the address, and no node of its cluster is there now."""
        if route.cluster:
            await self._recognitions.check(route.url, route.cluster)

    async def _probe(self, route: Route, closes_connection: bool) -> bool:
        """Whether the address answers. If it can, a probe takes the connections that `post` uses."""
        headers = {"connection": "close"} if closes_connection else {}
        timeout = _timing.LONGEST_PROBE_PAUSE
        if self.http.is_closed:
            return False
        try:
            if self.can_post_to(route.url) and not route.cluster:
                async with asyncio.timeout(timeout):
                    await self.post(route, "/v1/map", headers, b"", "OPTIONS")
            else:
                await self.http.options(f"{route.url}/v1/map", headers=headers, timeout=timeout)
        except (httpx.HTTPError, TimeoutError):
            return False
        return True

    async def _ask_for_cluster(self, url: str, cluster: str) -> int:
        headers, timeout = {"freshet-cluster": cluster}, _timing.MAP_TIMEOUT
        response = await self.http.options(f"{url}/v1/map", headers=headers, timeout=timeout)
        return response.status_code


class ConnectionsByLoop:
    """A socket or a lock works only in the loop that has first used it, and a client may outlive that."""

    def __init__(self, transport: httpx.AsyncBaseTransport | None) -> None:
        self._transport = transport
        self._tls = httpx.create_ssl_context() if transport is None else None
        self._made: ProcessLocal[dict[asyncio.AbstractEventLoop, Connections]] = ProcessLocal(dict)
        # The process that has made requests through the caller's own transport, if any has.
        self._transport_user: tuple[int, int] | None = None

    def get(self) -> Connections:
        made, loop = self._made.get(), asyncio.get_running_loop()
        if loop not in made:
            for earlier in list(made):
                if earlier.is_closed():
                    made.pop(earlier, None)
            if self._transport is not None:
                self._claim_transport()
            made[loop] = Connections(self._transport, self._tls)
        return made[loop]

    async def aclose(self) -> None:
        """Closes the running loop's connections. The garbage collector closes those of an ended one."""
        if self._transport_user is None or asyncio.get_running_loop() in self._made.get():
            await self.get().aclose()

    def _claim_transport(self) -> None:
        """Raises if the caller's own transport may hold the connections of another process or loop."""
        if self._transport_user:
            is_here = self._transport_user == current_process()
            when = "in another event loop" if is_here else "before fork()"
            raise RuntimeError(f"this transport was used {when}; make a new client and transport")
        self._transport_user = current_process()
