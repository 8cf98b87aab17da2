"""The streams under a prefix: by name, or by their last change, once or live."""

import json
from collections.abc import AsyncGenerator
from contextlib import aclosing
from copy import deepcopy
from dataclasses import asdict, dataclass
from datetime import datetime
from typing import Any, Literal, TypedDict
from urllib.parse import urlencode

from ._cluster import Cluster, Request
from ._error import parse_error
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
    lines = resuming_lines(cluster, lambda: Request("POST", "/v1/watch", body), lambda _: True)
    shown: list[dict[str, Any]] | None = None
    async with aclosing(lines):
        async for line in lines:
            if "error" in line:
                raise parse_error(line["error"])
            kept = [] if line["whole"] else shown or []
            streams = {it["name"]: it for it in [*kept, *line["streams"]]}.values()
            newest = sorted(streams, key=lambda it: (-it["changed_ms"], it["name"]))[:limit]
            if newest != shown:
                shown = newest
                # The caller may change what it gets.
                yield [_decode(it) for it in deepcopy(newest)]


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
