"""A connection for calls whose answers are small and not compressed, as a producer's are.

httpx takes over a millisecond of CPU for a request, and a busy producer makes 200 a second.
"""

import asyncio
from ssl import SSLContext
from time import monotonic
from typing import cast

import httptools
import httpx

from . import _names, _timing


class Http1Connection(asyncio.Protocol):
    """Makes one request at a time. It fails with httpx's errors."""

    def __init__(self, url: httpx.URL) -> None:
        self._url = url
        self._loop = asyncio.get_running_loop()
        self._parser = httptools.HttpResponseParser(self)
        self._transport: asyncio.Transport
        self._answer: asyncio.Future[tuple[int, dict[str, str], bytes]] | None = None
        self._headers: dict[str, str] = {}
        self._pieces: list[bytes] = []
        self._has_head = False
        self._used_at = 0.0

    @classmethod
    async def open(cls, url: httpx.URL, tls: SSLContext | None) -> "Http1Connection":
        host, port = url.raw_host.decode(), url.port or (443 if tls else 80)

        async def connect_to(address: str) -> "Http1Connection":
            connection = cls(url)
            async with asyncio.timeout(_timing.CONNECT_TIMEOUT):
                await connection._loop.create_connection(
                    lambda: connection,
                    address,
                    port,
                    ssl=tls,
                    server_hostname=host if tls else None,
                )
            return connection

        try:
            return await _names.connect(host, connect_to)
        except OSError as error:
            raise httpx.ConnectError(repr(error)) from error

    def is_usable(self) -> bool:
        is_fresh = monotonic() - self._used_at < _timing.KEEP_ALIVE
        is_open = not self._transport.is_closing()
        return is_fresh and is_open and self._loop is asyncio.get_running_loop()

    def close(self) -> None:
        if not self._loop.is_closed():
            self._transport.abort()

    async def exchange(
        self, method: str, path: str, headers: dict[str, str], body: bytes
    ) -> tuple[int, dict[str, str], bytes]:
        """Returns the status, the headers and the body."""
        head = (
            f"{method} {self._url.raw_path.decode().rstrip('/')}{path} HTTP/1.1\r\n"
            f"host: {self._url.netloc.decode()}\r\ncontent-length: {len(body)}\r\n"
        ) + "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        self._answer = self._loop.create_future()
        self._transport.write(b"%b\r\n%b" % (head.encode("ascii"), body))
        self._watch_progress(None)
        try:
            return await self._answer
        except BaseException:
            self.close()
            raise
        finally:
            self._watchdog.cancel()
            self._answer = None
            self._used_at = monotonic()

    def _watch_progress(self, before: tuple[int, int] | None) -> None:
        progress = (self._transport.get_write_buffer_size(), len(self._pieces))
        if progress == before:
            return self._fail(httpx.ReadTimeout("the node was silent"))
        self._watchdog = self._loop.call_later(
            _timing.RESPONSE_TIMEOUT, self._watch_progress, progress
        )

    def _fail(self, error: httpx.RequestError) -> None:
        self.close()
        if self._answer and not self._answer.done():
            self._answer.set_exception(error)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast("asyncio.Transport", transport)

    def data_received(self, data: bytes) -> None:
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            self._fail(httpx.RemoteProtocolError(repr(error)))

    def connection_lost(self, error: Exception | None) -> None:
        # A body without a length ends with its connection. If it was cut short, it will not parse.
        if self._has_head and not self._headers.keys() & {"content-length", "transfer-encoding"}:
            self.on_message_complete()
        self._fail(httpx.ReadError(f"the connection has ended: {error!r}"))

    def on_header(self, name: bytes, value: bytes) -> None:
        self._headers[name.decode("latin-1").lower()] = value.decode("latin-1")

    def on_headers_complete(self) -> None:
        self._has_head = True

    def on_body(self, piece: bytes) -> None:
        self._pieces.append(piece)

    def on_message_complete(self) -> None:
        answer = (self._parser.get_status_code(), self._headers, b"".join(self._pieces))
        self._headers, self._pieces, self._has_head = {}, [], False
        if answer[0] < 200:
            return
        if self._answer is None or self._answer.done():
            # An answer that nobody has asked for must not be taken for the next request's.
            return self.close()
        self._answer.set_result(answer)
        # A node may refuse a request before it has read all of it.
        if not self._parser.should_keep_alive() or self._transport.get_write_buffer_size():
            self.close()
