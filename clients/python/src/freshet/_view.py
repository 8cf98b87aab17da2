"""The streams under a prefix: by name, or by their last change, once or live."""

import asyncio
import json
from collections.abc import AsyncGenerator
from contextlib import aclosing
from dataclasses import asdict, dataclass
from datetime import datetime
from functools import partial
from time import monotonic
from typing import Any, Literal, TypedDict
from urllib.parse import urlencode

from . import _timing
from ._cluster import Cluster, Request
from ._error import parse_error
from ._json import parse_json, split_array
from ._records import ListedStream, check_options, decode_listed, decode_values, encode_time
from ._tail import resuming_lines


class ListOptions(TypedDict, total=False):
    meta: bool
    """Give each stream's metadata."""
    last: bool
    """Give each stream's last record, unless that is over 16 KiB."""
    depth: Literal[1]
    """Only the names that have no `/` after the prefix."""
    since: datetime
    """Only the streams that changed then or later."""


@dataclass(frozen=True, slots=True)
class ViewedStream(ListedStream):
    meta: dict[str, Any] | None
    """`None` unless it was asked for."""
    last: Any
    """The value of the record before `next`, or `None` if that was not asked for or is not shown."""


async def pages(
    cluster: Cluster, prefix: str, options: ListOptions
) -> AsyncGenerator[list[ViewedStream], None]:
    """Yields the streams in the order of their names."""
    after = ""
    while after is not None:
        page = await _fetch_page(cluster, {"prefix": prefix, "after": after}, options)
        yield [_decode(it) for it in page["streams"]]
        after = page["next_after"]


async def latest(
    cluster: Cluster, prefix: str, limit: int, options: ListOptions
) -> list[ViewedStream]:
    """The streams that have changed last, newest first."""
    query = {"prefix": prefix, "order": "changed", "limit": limit}
    return [_decode(it) for it in (await _fetch_page(cluster, query, options))["streams"]]


async def watch(
    cluster: Cluster, prefix: str, limit: int, options: ListOptions
) -> AsyncGenerator[list[ViewedStream], None]:
    """Yields what `latest` gives: at once, and again whenever it differs."""
    check_options("watch", options, ListOptions.__optional_keys__)
    view = {**options, "prefix": prefix, "limit": limit, "since": encode_time(options.get("since"))}
    body = json.dumps({"views": [{name: it for name, it in view.items() if it is not None}]})
    request = partial(Request, "POST", "/v1/watch", body)
    copy = _ViewCopy(limit)
    # Lines are read while the caller is busy, so that a slow one gets only the latest copy.
    reading = asyncio.create_task(
        copy.keep_up(resuming_lines(cluster, request, lambda _: True, keeps_text=True))
    )
    reading.add_done_callback(lambda _: copy.has_news.set())
    shown = None
    try:
        while True:
            if not reading.done():
                await copy.await_news()
            if (texts := copy.texts()) != shown and texts is not None:
                shown = texts
                yield [_decode(parse_json(text)) for text in texts]
            elif reading.done():
                reading.result()
                return
    finally:
        reading.cancel()
        await asyncio.gather(reading, return_exceptions=True)


class _ViewCopy:
    """A live view. It keeps each stream as the node's own JSON, which no value can upset."""

    def __init__(self, limit: int) -> None:
        self.has_news = asyncio.Event()
        self._limit = limit
        # Each stream's negated time of change, its name and its text, in that order.
        self._streams: list[tuple[int, str, bytes]] | None = None

    def texts(self) -> list[bytes] | None:
        return None if self._streams is None else [text for *_, text in self._streams]

    async def keep_up(self, lines: AsyncGenerator[dict[str, Any], None]) -> None:
        async with aclosing(lines):
            async for line in lines:
                if "error" in line:
                    raise parse_error(line["error"])
                texts, _ = split_array(line["text"], line["text"].index(b"[") + 1)
                streams = {} if line["whole"] else {it[1]: it for it in self._streams or []}
                for fields, text in zip(line["streams"], texts):
                    streams[fields["name"]] = (-fields["changed_ms"], fields["name"], text)
                self._streams = sorted(streams.values())[: self._limit]
                self.has_news.set()

    async def await_news(self) -> None:
        """Waits for a line, and for those right behind it. A caller may have held up the loop."""
        await self.has_news.wait()
        give_up_at = monotonic() + _timing.LONGEST_VIEW_CATCH_UP
        while self.has_news.is_set() and monotonic() < give_up_at:
            self.has_news.clear()
            await asyncio.sleep(_timing.VIEW_LINES_APART)


async def _fetch_page(cluster: Cluster, names: dict[str, Any], options: ListOptions) -> Any:
    check_options("a listing", options, ListOptions.__optional_keys__)
    view = {
        "include": ",".join(part for part in ("meta", "last") if options.get(part)) or None,
        "depth": options.get("depth"),
        "since": encode_time(options.get("since")),
    }
    query = urlencode(names | {name: it for name, it in view.items() if it is not None})
    return await cluster.call_with_retries(Request("GET", f"/v1/streams?{query}"))


def _decode(fields: dict[str, Any]) -> ViewedStream:
    last = next(iter(decode_values(fields["last"]))) if "last" in fields else None
    return ViewedStream(**asdict(decode_listed(fields)), meta=fields.get("meta"), last=last)
