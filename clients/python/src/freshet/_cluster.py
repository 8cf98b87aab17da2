"""Requests to a cluster: the token, timeouts, and what a failure means."""

import asyncio
import inspect
import re
from collections.abc import AsyncGenerator, Awaitable, Callable, Mapping, Sequence
from contextlib import aclosing, nullcontext
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any, Literal, TypeVar

import httpx

from . import _timing
from ._connections import ConnectionsByLoop
from ._error import DeletedSince, FreshetError, TooLarge, after_doubt, foreign_answer
from ._json import parse_json
from ._process import ProcessLocal
from ._retry import Backoff, RetryBudget
from ._router import Route, Router

T = TypeVar("T")

Token = str | Callable[[], str | Awaitable[str]]

# What a request or an item does, which decides what follows an attempt whose outcome is unknown. A
# destructive one, such as a deletion, is not sent again: the name may be a later stream's by then.
Effect = Literal["none", "idempotent", "destructive"]

# What a creation first names as the last deletion of its name. A node refuses it if there has been a
# later one, and says which. So an attempt that arrives late cannot bring a deleted stream back.
NO_DELETION = "0.0"
LAST_DELETION_HEADER = "freshet-last-deletion"

# The size from which a call that is slow may be so for sharing a narrow link.
LARGE_UPLOAD_BYTES = 64 << 10

# The most new tokens for one request. A short-lived one can expire while a failover holds it up.
_MAX_RENEWALS = 3

# What a bearer token is made of, by RFC 6750.
_TOKEN_SYNTAX = re.compile(r"[\w.~+/-]*=*", re.ASCII)
# The shape of the tokens that nodes take. A proxy may take others, and a cluster may need none.
_JWT_SYNTAX = re.compile(r"[\w-]+\.[\w-]+\.[\w-]+", re.ASCII)

# What a status means from anybody. A proxy answers 404 while it has no route, as in a deployment.
_CODES_BY_STATUS = {
    401: "unauthorized",
    403: "forbidden",
    404: "unavailable",
    408: "unavailable",
    409: "exists",
    410: "unavailable",
    421: "unavailable",
    429: "overloaded",
}
# The statuses that mean more with a node's `Freshet-Outcome: refused`.
_REFUSALS_BY_STATUS = {404: "not_found", 410: "gone", 503: "unavailable", 507: "store_full"}


@dataclass
class Request:
    method: str
    path: str
    json: str | None = None
    headers: dict[str, str] = field(default_factory=dict)
    on_response: Callable[[Mapping[str, str]], None] | None = None
    """Takes the headers of a successful response."""
    urgent_timeout: float | None = None
    """The timeout of a call that must be quick. It does not wait its turn behind others."""
    effect: Effect = "none"
    route: Route | None = None
    """By default, to the node that the client stays with."""
    has_small_answer: bool = False
    """Whether it is a POST whose answer has no records, and so is not worth compressing."""
    is_endless: bool = False
    """Whether its answer is to be read as it arrives, as a tail's is."""


class Cluster:
    def __init__(
        self,
        url: str | Sequence[str],
        token: Token | None,
        patience: float,
        transport: httpx.AsyncBaseTransport | None,
        direct: bool,
    ) -> None:
        urls = [each.rstrip("/") for each in ([url] if isinstance(url, str) else url)]
        if not urls or not all(it.startswith(("http://", "https://")) for it in urls):
            raise ValueError("give at least one URL, such as http://127.0.0.1:4437")
        self._routers = ProcessLocal(lambda: Router(urls, direct, self._get_map))
        self._get_token = token if callable(token) else None
        self._token = None if callable(token) else _check_token(token)
        self._renewals = 0
        # Why the latest renewal has failed, if it has.
        self._renewal_failure: Exception | None = None
        self._patience = patience
        self._budget = RetryBudget()
        self._connections = ConnectionsByLoop(transport)

    @property
    def router(self) -> Router:
        return self._routers.get()

    @property
    def upload_turn(self) -> asyncio.Lock:
        """Large uploads that have timed out go one at a time. Together they may overtax the link."""
        return self._connections.get().upload_turn

    async def aclose(self) -> None:
        await self.router.aclose()
        await self._connections.aclose()

    async def _get_map(self, route: Route) -> Any:
        request = Request("GET", "/v1/map", urgent_timeout=_timing.MAP_TIMEOUT, route=route)
        return await self.call(request)

    def backoff(self) -> Backoff:
        return Backoff(self._budget, self._patience)

    async def call_with_retries(self, request: Request) -> Any:
        """Makes a request, and repeats it after transient failures, as far as its effect allows."""
        backoff = self.backoff()
        in_doubt = False
        while True:
            try:
                reply = await self.call(request, backoff)
            except FreshetError as error:
                named = request.headers.get(LAST_DELETION_HEADER)
                # The deletion may be that of the stream which an attempt in doubt has made.
                if (
                    isinstance(error, DeletedSince)
                    and error.last_deletion != named
                    and not in_doubt
                ):
                    request.headers[LAST_DELETION_HEADER] = error.last_deletion
                    if backoff.allows_correction():
                        continue
                    raise FreshetError("unavailable", error.message) from error
                in_doubt |= request.effect != "none" and error.code == "unknown"
                is_safe = not (in_doubt and request.effect == "destructive")
                if not is_safe or not error.is_transient or not await backoff.pause():
                    raise after_doubt(error) if in_doubt else error
            else:
                backoff.succeed()
                return reply

    async def call(self, request: Request, backoff: Backoff | None = None) -> Any:
        """Makes a request once, and returns its response's JSON. The response to a PUT has none."""
        backoff = backoff or self.backoff()
        calls = self._connections.get().calls
        must_wait = calls.locked() and not request.urgent_timeout
        async with nullcontext() if request.urgent_timeout else calls:
            if must_wait and backoff.is_stalled:
                message = "the call was not sent, since those before it got no further"
                raise FreshetError("unavailable", message)
            body = await self._receive(request)
        return None if request.method == "PUT" else parse_json(body)

    async def _receive(self, request: Request) -> bytes:
        router = self.router
        route = request.route or router.route()
        try:
            async with asyncio.timeout(None) as timeout:
                with router.watching(route, lambda: timeout.reschedule(0)):
                    pieces = self.open(replace(request, route=route))
                    return b"".join([piece async for piece in pieces])
        except TimeoutError:
            error = FreshetError("unknown", f"{route.url} did not answer, and is no owner any more")
            router.move_on_after(error, route)
            raise error from None

    async def open(self, request: Request) -> AsyncGenerator[bytes, None]:
        """Makes a request once, with a new token if need be, and yields its response as it arrives."""
        if self._get_token and self._token is None:
            await self._renew_token(self._renewals)
        for renewals_left in range(_MAX_RENEWALS, -1, -1):
            renewals = self._renewals
            token = self._token
            try:
                with self._budget.clock.running():
                    async with aclosing(self._exchange(request)) as pieces:
                        async for piece in pieces:
                            yield piece
                return
            except FreshetError as error:
                if error.code != "unauthorized" or not self._get_token:
                    raise
                if renewals_left == 0:
                    if _JWT_SYNTAX.fullmatch(token or ""):
                        raise
                    message = "the token function failed: it gave no token"
                    raise FreshetError("unavailable", message) from error
            await self._renew_token(renewals)

    async def _renew_token(self, renewals_seen: int) -> None:
        """Gets a new token. Requests that were refused together share one renewal, even if it fails."""
        async with self._connections.get().renewing:
            if self._renewals == renewals_seen:
                try:
                    self._token, self._renewal_failure = await self._call_token_function(), None
                except Exception as error:  # noqa: BLE001
                    self._renewal_failure = error
                self._renewals += 1
            if failure := self._renewal_failure:
                message = f"the token function failed: {failure!r}"
                raise FreshetError("unavailable", message) from failure

    async def _call_token_function(self) -> str | None:
        assert self._get_token
        with self._budget.clock.running():
            async with asyncio.timeout(_timing.RESPONSE_TIMEOUT):
                # The function may block, so it is called on another thread.
                token = await asyncio.to_thread(self._get_token)
                return _check_token(await token if inspect.isawaitable(token) else token)

    async def _exchange(self, request: Request) -> AsyncGenerator[bytes, None]:
        route = request.route or self.router.route()
        url = route.url
        headers = {**request.headers, "prefer": f"wait={_timing.RESPONSE_TIMEOUT}"}
        if route.cluster:
            headers["freshet-cluster"] = route.cluster
        if self._token:
            headers["authorization"] = f"Bearer {self._token}"
        if request.json:
            headers["content-type"] = "application/json"
        if request.has_small_answer:
            headers["accept-encoding"] = "identity"
        connections = self._connections.get()
        unless_frozen = partial(self._unless_frozen, request, route)
        try:
            if request.has_small_answer and request.json and connections.can_post_to(url):
                body = request.json.encode()
                answer = await unless_frozen(connections.post(route, request.path, headers, body))
                if 200 <= answer[0] < 300:
                    if request.on_response:
                        request.on_response(answer[1])
                    yield answer[2]
                    return
                raise _rejection(*answer)
            timeout = request.urgent_timeout
            begin = partial(
                connections.stream,
                route,
                request.method,
                request.path,
                headers,
                request.json,
                timeout,
            )
            async with connections.shelter(begin, request.is_endless, bool(timeout)) as sent:
                response = await unless_frozen(sent.head())
                if not response.is_success:
                    body = b"".join([piece async for piece in sent.pieces()])
                    raise _rejection(response.status_code, response.headers, body)
                # The answer to a PUT has no body by which to tell that it is a node's.
                if request.method == "PUT" and "freshet-stream-epoch" not in response.headers:
                    raise foreign_answer()
                if request.on_response:
                    request.on_response(response.headers)
                pieces = sent.pieces()
                # Any other response than a tail's comes whole, so it may be long and not silent.
                usual = _timing.PROBE_TAIL_AFTER if request.is_endless else _timing.RESPONSE_TIMEOUT
                while (piece := await unless_frozen(anext(pieces, None), usual)) is not None:
                    yield piece
                return
        except FreshetError as refusal:
            error = refusal
        except httpx.RequestError as cause:
            was_not_sent = isinstance(cause, httpx.ConnectError | httpx.ConnectTimeout)
            code = "unavailable" if was_not_sent else "unknown"
            error = FreshetError(code, f"{url} did not answer: {cause!r}")
        self.router.move_on_after(error, route)
        raise error

    async def _unless_frozen(
        self, request: Request, route: Route, step: Awaitable[T], usual: float = _timing.PROBE_AFTER
    ) -> T:
        """Awaits a part of a response, and raises if probes find a frozen node at its address.

        That may be another node than the request's, so the request must be safe and cheap to repeat.
        The map tells of an owner that is frozen.
        """
        is_small = len(request.json or "") < LARGE_UPLOAD_BYTES
        is_repeatable = is_small and request.effect != "destructive"
        if not is_repeatable or request.urgent_timeout or route.turn is None:
            return await step
        watch = self._connections.get().frozen_nodes.watch
        try:
            async with asyncio.timeout(None) as timeout:
                end = watch(route, self.router.next_after, usual, lambda: timeout.reschedule(0))
                try:
                    return await step
                finally:
                    end()
        except TimeoutError:
            raise httpx.ReadTimeout("a node at this address is frozen") from None


def _check_token(text: str | None) -> str | None:
    """The token without the space around it. Raises if it is something else, such as a page."""
    token = text and text.strip()
    if token and not _TOKEN_SYNTAX.fullmatch(token):
        raise ValueError("give a token, and nothing else")
    return token


def _rejection(status: int, headers: Mapping[str, str], body: bytes) -> FreshetError:
    if last_deletion := headers.get(LAST_DELETION_HEADER):
        return DeletedSince(last_deletion)
    code = _CODES_BY_STATUS.get(status, "unknown" if status >= 500 else "invalid")
    if headers.get("freshet-outcome") == "refused":
        code = _REFUSALS_BY_STATUS.get(status, code)
    if headers.get("freshet-refusal-reason") == "gone":
        code = "gone"
    message = f"status {status}: {body.decode(errors='replace').strip()}"
    return (TooLarge if status == 413 else FreshetError)(code, message)._in_response(headers)
