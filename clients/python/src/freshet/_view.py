"""`GET /v1/streams`: the streams under a prefix, by name or by their last change."""

from collections.abc import AsyncGenerator
from dataclasses import asdict, dataclass
from datetime import datetime
from typing import Any, Literal, TypedDict
from urllib.parse import urlencode

from ._cluster import Cluster, Request
from ._records import ListedStream, check_options, decode_listed, decode_values, encode_time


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
