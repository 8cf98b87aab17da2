"""The connections to the nodes, of which each event loop of each process has its own."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from ssl import SSLContext
from urllib.request import getproxies

# httpx would import this at its first request, in whichever loops or greenlets get there together.
import httpcore  # noqa: F401
import httpx

from . import _timing
from ._http1 import Http1Connection
from ._process import ProcessLocal, current_process
from ._recognition import Recognitions
from ._router import Route

# The most calls in flight, tails aside. Each takes a connection.
_MAX_CALLS = 64


class Connections:
    def __init__(self, transport: httpx.AsyncBaseTransport | None, tls: SSLContext | None) -> None:
        self.calls = asyncio.Semaphore(_MAX_CALLS)
        self.renewing = asyncio.Lock()
        self.upload_turn = asyncio.Lock()
        self._tls = tls
        self.http = httpx.AsyncClient(
            timeout=httpx.Timeout(_timing.RESPONSE_TIMEOUT, connect=_timing.CONNECT_TIMEOUT),
            limits=httpx.Limits(max_connections=None, max_keepalive_connections=None),
            verify=self._tls or True,
            transport=transport,
        )
        self._needs_httpx = transport is not None or bool(
            getproxies().keys() & {"http", "https", "all"}
        )
        # For each node, the idle connections for small calls, with the most recently used last.
        self._idle: dict[str, list[Http1Connection]] = {}
        self._room_for_fetches = asyncio.Semaphore(_MAX_CALLS)
        self._fetches: set[asyncio.Task[httpx.Response]] = set()
        self._recognitions = Recognitions(self._ask_for_cluster)

    async def aclose(self) -> None:
        if running := [fetch for fetch in self._fetches if fetch.cancel()]:
            await asyncio.wait(running)
        await self._recognitions.aclose()
        for idle in self._idle.values():
            while idle:
                idle.pop().close()
        await self.http.aclose()

    def can_post_to(self, url: str) -> bool:
        """Whether `post` will do, since the request needs no transport, proxy or password."""
        return not (self._needs_httpx or "@" in url or self.http.is_closed)

    async def post(
        self, route: Route, path: str, headers: dict[str, str], body: bytes
    ) -> tuple[int, dict[str, str], bytes]:
        idle = self._idle.setdefault(route.url, [])
        while idle and not idle[-1].is_usable():
            idle.pop().close()
        connection = idle.pop() if idle else await self._open(route)
        answer = await connection.post(path, headers, body)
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
    ) -> AsyncIterator[httpx.Response]:
        """Makes any request, through httpx."""

        async def trace(event: str, _: object) -> None:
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
            extensions={"trace": trace} if route.cluster else None,
        ) as response:
            self._recognitions.note_answer(route.url)
            yield response

    @asynccontextmanager
    async def whole(
        self, exchange: AbstractAsyncContextManager[httpx.Response], is_urgent: bool
    ) -> AsyncIterator[httpx.Response]:
        """Reads all of a response, even if its caller is cancelled meanwhile.

        httpx can lose a connection for good if it is cancelled while it opens or releases that. A
        request that still has no answer a while later is doing neither, and is cancelled then.
        """

        async def fetch() -> httpx.Response:
            async with exchange as response:
                await response.aread()
                return response

        def forget(task: asyncio.Task[httpx.Response]) -> None:
            self._fetches.discard(task)
            if not is_urgent:
                self._room_for_fetches.release()
            if not task.cancelled():
                task.exception()

        # A cancelled caller gives up its place in `calls`, so that alone bounds no connections.
        if not is_urgent:
            await self._room_for_fetches.acquire()
        task = asyncio.create_task(fetch())
        self._fetches.add(task)
        task.add_done_callback(forget)
        try:
            response = await asyncio.shield(task)
        except asyncio.CancelledError:
            asyncio.get_running_loop().call_later(_timing.ABANDONED_REQUEST_LASTS, task.cancel)
            raise
        yield response

    async def _open(self, route: Route) -> Http1Connection:
        await self._check(route)
        tls = self._tls if route.url.startswith("https:") else None
        return await Http1Connection.open(httpx.URL(route.url), tls)

    async def _check(self, route: Route) -> None:
        """Raises if only the map has named the address, and no node of its cluster is there now."""
        if route.cluster:
            await self._recognitions.check(route.url, route.cluster)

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
