"""One process's connections to the nodes.

For each request httpx's pool asks the kernel about every idle connection, several times over. With the
dozens that a busy producer has, that was most of its CPU. So each connection has a pool of its own.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import cached_property
from ssl import SSLContext

import httpx

from . import _timing

# The most calls in flight, tails aside. Each takes a connection, and so many are kept to a node.
MAX_CALLS = 64


class Connections:
    def __init__(self, transport: httpx.AsyncBaseTransport | None) -> None:
        self.calls = asyncio.Semaphore(MAX_CALLS)
        self.renewing = asyncio.Lock()
        self._transport = transport
        # The caller's own transport has its own pool, which all requests share.
        self._shared = transport and self._new_client()
        self._all = {self._shared} if self._shared else set()
        # For each node, with the most recently used last.
        self._idle: dict[str, list[httpx.AsyncClient]] = {}
        self._is_closed = False

    async def aclose(self) -> None:
        self._is_closed = True
        while self._all:
            await self._all.pop().aclose()

    @asynccontextmanager
    async def to(self, url: str) -> AsyncIterator[httpx.AsyncClient]:
        """Lends the client for one request to a node."""
        if self._is_closed:
            raise RuntimeError("the client is closed; make another")
        if self._shared:
            yield self._shared
            return
        idle = self._idle.setdefault(url, [])
        http = idle.pop() if idle else self._new_client()
        self._all.add(http)
        try:
            yield http
        finally:
            if len(idle) < MAX_CALLS:
                idle.append(http)
            else:
                self._all.discard(http)
                await http.aclose()

    @cached_property
    def _tls(self) -> SSLContext:
        return httpx.create_ssl_context()

    def _new_client(self) -> httpx.AsyncClient:
        return httpx.AsyncClient(
            headers={"prefer": f"wait={_timing.RESPONSE_TIMEOUT}"},
            timeout=httpx.Timeout(_timing.RESPONSE_TIMEOUT, connect=_timing.CONNECT_TIMEOUT),
            verify=True if self._transport else self._tls,
            transport=self._transport,
        )
