"""Tails, which resume at each stream's position after a failure."""

import inspect
import json
from bisect import bisect_left
from collections.abc import AsyncGenerator, Callable, Iterable, Iterator, Mapping
from contextlib import aclosing
from dataclasses import dataclass, replace
from datetime import datetime
from typing import Any, TypedDict

from ._batch import Result
from ._cluster import Cluster, Request
from ._error import FreshetError, parse_error, stream_replaced
from ._json import parse_json
from ._records import Record, decode_records, encode_time

_AS_OF_HEADER = "freshet-as-of"


class Start(TypedDict, total=False):
    """Where to begin: at most one of these. By default, at the oldest record."""

    from_offset: str
    """At a saved `next_offset`, which another stream of the name refuses, or at `"snapshot"`."""
    from_seq: int
    """At the record with this number, in whichever stream has the name now."""
    last: int
    """This many records before the end. 0 gives only new records."""
    since: datetime
    """At the first record that was stored then or later."""


# One name, several names, or names that each have a start of their own.
TailSources = str | Iterable[str] | Mapping[str, Start]
OnEnd = Callable[[str, FreshetError | None], object]


@dataclass(slots=True)
class Delivery:
    """What one answer says about one stream."""

    stream: str
    records: list[Record]
    is_last: bool
    error: FreshetError | None = None

    def unpack(self, on_end: OnEnd | None = None) -> Iterator[Record]:
        """Yields the records, and then reports the stream's end, if this is it."""
        yield from self.records
        if inspect.isawaitable(self.report_end(on_end)):
            raise TypeError("give a plain function as on_end, or use AsyncFreshet")

    def report_end(self, on_end: OnEnd | None) -> object:
        """Returns what `on_end` does, if the stream has ended. Without that, its error is raised."""
        if self.is_last and on_end:
            return on_end(self.stream, self.error)
        if self.error:
            raise self.error
        return None


def encode_start(start: Start) -> dict[str, Any]:
    offset, seq = start.get("from_offset"), start.get("from_seq")
    if offset is not None and seq is not None:
        raise TypeError("give from_offset or from_seq, not both")
    return {
        "from": seq if offset is None else offset,
        "last": start.get("last"),
        "since": encode_time(start.get("since")),
    }


class _Cursor:
    """How far one stream has been read."""

    def __init__(self, stream: str, start: Start) -> None:
        if unknown := start.keys() - Start.__optional_keys__:
            raise TypeError(f"give from_offset, from_seq, last or since, not {unknown.pop()}")
        self._stream = stream
        self._stream_id: str | None = None
        # A request that resumes names only an offset, which may be that of an earlier record.
        self._since_ms = int(start["since"].timestamp() * 1000) if start.get("since") else 0
        # The item that reads on from here.
        self.position = {"stream": stream, **encode_start(start)}

    def advance(self, page: Result) -> Delivery:
        # Since the last request, the name may have passed to a later stream.
        if self._stream_id is not None and self._is_of_another_stream(page):
            page = stream_replaced()
        if isinstance(page, FreshetError):
            return Delivery(self._stream, [], is_last=True, error=page)
        self._stream_id = page["id"]
        self.position = {"stream": self._stream, "from": page["next_offset"]}
        early = bisect_left(page["timestamps_ms"], self._since_ms)
        records = decode_records(self._stream, page)[early:]
        return Delivery(self._stream, records, is_last=page["closed"])

    def _is_of_another_stream(self, page: Result) -> bool:
        if isinstance(page, FreshetError):
            return page.code == "beyond_tail"
        return bool(page["id"] != self._stream_id)


async def tail(
    cluster: Cluster, sources: TailSources, start: Start
) -> AsyncGenerator[Delivery, None]:
    if not isinstance(sources, Mapping):
        sources = dict.fromkeys([sources] if isinstance(sources, str) else sources, start)
    cursors = {
        stream: _Cursor(stream, own if any(it is not None for it in own.values()) else own | start)
        for stream, own in sources.items()
    }
    if not cursors:
        return

    # The streams that the current response has had no line for.
    unheard: set[str] = set()

    def is_progress(line: dict[str, Any]) -> bool:
        unheard.discard(line["stream"])
        if "error" in line:
            return not parse_error(line["error"]).is_transient or not unheard
        return line["read"]["next"] > line["read"]["first"] or not unheard

    # The time at which the latest response began. Once the caller has had a record, each request
    # names it, so that a `last` whose start is not yet known skips nothing that was appended since.
    began: str | None = None
    has_given_records = False

    def on_response(headers: Mapping[str, str]) -> None:
        nonlocal began
        began = headers.get(_AS_OF_HEADER, began)

    def request() -> Request:
        unheard.clear()
        unheard.update(cursors)
        body = json.dumps([it.position for it in cursors.values()])
        headers = {_AS_OF_HEADER: began} if has_given_records and began else {}
        return Request("POST", "/v1/tail", body, headers, on_response)

    async with aclosing(resuming_lines(cluster, request, is_progress)) as lines:
        async for line in lines:
            # The node goes on with a later stream of the name, whose cursor has been dropped.
            if line["stream"] not in cursors:
                continue
            page = parse_error(line["error"]) if "error" in line else line["read"]
            delivery = cursors[line["stream"]].advance(page)
            if delivery.is_last:
                del cursors[delivery.stream]
            has_given_records |= bool(delivery.records)
            if delivery.records or delivery.is_last:
                yield delivery
            if not cursors:
                return


async def resuming_lines(
    cluster: Cluster,
    request: Callable[[], Request],
    is_progress: Callable[[dict[str, Any]], bool],
    keeps_text: bool = False,
) -> AsyncGenerator[dict[str, Any], None]:
    """Yields the lines of a response that should not end.

    When it does end, or a line has a transient error, this asks again with a new `request()`. Its
    patience lasts from a failure until a line that `is_progress`, since a node may answer each request
    with what it has said before, and then fail. Once that has run out, a line's transient error is
    yielded like any other, since it is only one stream's. With `keeps_text`, a line's `text` is its JSON.
    """
    backoff = None
    while True:
        route = cluster.router.route()
        try:
            async with aclosing(
                _split_lines(cluster.open(replace(request(), route=route, is_endless=True)))
            ) as texts:
                async for text in texts:
                    line = parse_json(text)
                    if "error" in line and parse_error(line["error"]).is_transient:
                        backoff = backoff or cluster.backoff()
                        if not backoff.has_run_out:
                            raise parse_error(line["error"])
                    if is_progress(line) and backoff:
                        backoff.succeed()
                        backoff = None
                    yield line | {"text": text} if keeps_text else line
            raise FreshetError("unavailable", "the node ended its response")
        except FreshetError as error:
            cluster.router.move_on_after(error, route)
            backoff = backoff or cluster.backoff()
            if not error.is_transient or not await backoff.pause():
                raise


async def _split_lines(pieces: AsyncGenerator[bytes, None]) -> AsyncGenerator[bytes, None]:
    """Yields whole lines, without the empty ones that keep a tail alive.

    httpx's own `aiter_lines` would also split at U+2028 and its like, which a JSON string may hold.
    """
    unfinished = bytearray()
    async with aclosing(pieces):
        async for piece in pieces:
            *ends, rest = piece.split(b"\n")
            for end in ends:
                if line := bytes(unfinished) + end:
                    yield line
                unfinished.clear()
            unfinished += rest
