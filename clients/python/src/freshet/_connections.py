"""One process's connections to the nodes."""

import asyncio
from urllib.request import getproxies

import httpx

from . import _timing
from ._http1 import Http1Connection

# The most calls in flight, tails aside. Each takes a connection.
_MAX_CALLS = 64


class Connections:
    def __init__(self, transport: httpx.AsyncBaseTransport | None) -> None:
        self.calls = asyncio.Semaphore(_MAX_CALLS)
        self.renewing = asyncio.Lock()
        self._tls = httpx.create_ssl_context() if transport is None else None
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

    async def aclose(self) -> None:
        for idle in self._idle.values():
            while idle:
                idle.pop().close()
        await self.http.aclose()

    def can_post_to(self, url: str) -> bool:
        """Whether `post` will do, since the request needs no transport, proxy or password."""
        return not (self._needs_httpx or "@" in url or self.http.is_closed)

    async def post(
        self, url: str, path: str, headers: dict[str, str], body: bytes
    ) -> tuple[int, dict[str, str], bytes]:
        idle = self._idle.setdefault(url, [])
        while idle and not idle[-1].is_usable():
            idle.pop().close()
        tls = self._tls if url.startswith("https:") else None
        connection = idle.pop() if idle else await Http1Connection.open(httpx.URL(url), tls)
        answer = await connection.post(path, headers, body)
        if self.http.is_closed:
            connection.close()
        idle.append(connection)
        return answer
