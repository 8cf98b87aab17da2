"""Requests to a cluster: the choice of URL, the token, timeouts, and what a failure means."""

import asyncio
import inspect
import json
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from contextlib import aclosing
from dataclasses import dataclass, field
from typing import Any

import httpx

from . import _timing
from ._error import FreshetError, after_doubt
from ._retry import Backoff, RetryBudget

Token = str | Callable[[], str | Awaitable[str]]

# The most calls in flight, tails aside. Each takes a connection.
_MAX_CALLS = 64
# The most new tokens for one request. A short-lived one can expire while a failover holds it up.
_MAX_RENEWALS = 3

_CODES_BY_STATUS = {
    401: "unauthorized",
    403: "forbidden",
    404: "not_found",
    408: "unavailable",
    409: "exists",
    410: "gone",
    429: "overloaded",
    507: "store_full",
}


@dataclass
class Request:
    method: str
    path: str
    json: str | None = None
    headers: dict[str, str] = field(default_factory=dict)


class Cluster:
    def __init__(
        self,
        url: str | Sequence[str],
        token: Token | None,
        patience: float,
        transport: httpx.AsyncBaseTransport | None,
    ) -> None:
        self._urls = [each.rstrip("/") for each in ([url] if isinstance(url, str) else url)]
        if not self._urls or not all(it.startswith(("http://", "https://")) for it in self._urls):
            raise ValueError("give at least one URL, such as http://127.0.0.1:4437")
        self._url_index = 0
        self._get_token = token if callable(token) else None
        self._token = None if callable(token) else token
        self._renewals = 0
        self._renewing = asyncio.Lock()
        self._patience = patience
        self._budget = RetryBudget()
        self._calls = asyncio.Semaphore(_MAX_CALLS)
        self._http = httpx.AsyncClient(
            headers={"prefer": f"wait={_timing.RESPONSE_TIMEOUT}"},
            timeout=httpx.Timeout(_timing.RESPONSE_TIMEOUT, connect=_timing.CONNECT_TIMEOUT),
            limits=httpx.Limits(max_connections=None, max_keepalive_connections=None),
            transport=transport,
        )

    async def aclose(self) -> None:
        await self._http.aclose()

    def backoff(self) -> Backoff:
        return Backoff(self._budget, self._patience)

    async def call_with_retries(self, request: Request) -> Any:
        """Makes a request that is safe to repeat, and repeats it after transient failures."""
        backoff = self.backoff()
        in_doubt = False
        while True:
            try:
                reply = await self.call(request)
            except FreshetError as error:
                in_doubt |= request.method == "PUT" and error.code == "unknown"
                if not error.is_transient or not await backoff.pause():
                    raise after_doubt(error) if in_doubt else error
            else:
                backoff.succeed()
                return reply

    async def call(self, request: Request) -> Any:
        """Makes a request once, and returns its response's JSON. The response to a PUT has none."""
        async with self._calls:
            body = b"".join([piece async for piece in self.open(request)])
        return None if request.method == "PUT" else parse_json(body)

    async def open(self, request: Request) -> AsyncGenerator[bytes, None]:
        """Makes a request once, with a new token if need be, and yields its response as it arrives."""
        if self._get_token and self._token is None:
            await self._renew_token(self._renewals)
        for renewals_left in range(_MAX_RENEWALS if self._get_token else 0, -1, -1):
            renewals = self._renewals
            try:
                async with aclosing(self._exchange(request)) as pieces:
                    async for piece in pieces:
                        yield piece
                return
            except FreshetError as error:
                if error.code != "unauthorized" or renewals_left == 0:
                    raise
            await self._renew_token(renewals)

    async def _renew_token(self, renewals_seen: int) -> None:
        """Gets a new token. Requests that were refused together share one renewal."""
        async with self._renewing:
            if self._get_token is None or self._renewals != renewals_seen:
                return
            try:
                # The function may block, so it is called on another thread.
                token = await asyncio.to_thread(self._get_token)
                self._token = await token if inspect.isawaitable(token) else token
            except Exception as error:
                message = f"the token function failed: {error!r}"
                raise FreshetError("unavailable", message) from error
            self._renewals += 1

    async def _exchange(self, request: Request) -> AsyncGenerator[bytes, None]:
        url_index = self._url_index
        url = self._urls[url_index]
        headers = dict(request.headers)
        if self._token:
            headers["authorization"] = f"Bearer {self._token.strip()}"
        if request.json:
            headers["content-type"] = "application/json"
        try:
            async with self._http.stream(
                request.method, url + request.path, headers=headers, content=request.json
            ) as response:
                if response.is_success:
                    async for piece in response.aiter_bytes():
                        yield piece
                    return
                await response.aread()
            error = _rejection(response)
        except httpx.RequestError as cause:
            was_not_sent = isinstance(cause, httpx.ConnectError | httpx.ConnectTimeout)
            code = "unavailable" if was_not_sent else "unknown"
            error = FreshetError(code, f"{url} did not answer: {cause!r}")
        # After `overloaded` the client stays, since any other node would only relay to this one.
        if error.code in ("unavailable", "unknown") and self._url_index == url_index:
            self._url_index = (url_index + 1) % len(self._urls)
        raise error


def parse_json(text: bytes) -> Any:
    """Parses a node's JSON. A proxy can cut a response short with no other sign that it has."""
    try:
        return json.loads(text)
    except ValueError as error:
        raise FreshetError("unknown", "the response was cut short") from error


def _rejection(response: httpx.Response) -> FreshetError:
    status = response.status_code
    was_refused = response.headers.get("freshet-outcome") == "refused"
    server_error = "unavailable" if was_refused else "unknown"
    code = _CODES_BY_STATUS.get(status, server_error if status >= 500 else "invalid")
    return FreshetError(code, f"status {status}: {response.text.strip()}")
