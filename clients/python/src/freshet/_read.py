"""Reads of a stream's history, a page at a time, forwards or backwards."""

import math
from collections.abc import AsyncGenerator
from dataclasses import dataclass
from datetime import datetime
from typing import Any, cast

from ._batch import Item
from ._error import FreshetError, stream_replaced
from ._executor import Executor
from ._operations import Operation, TakeStamp
from ._records import (
    Record,
    check_options,
    decode_records,
    encode_time,
    offset_in,
)
from ._tail import Delivery, Start, encode_start


class ReadRange(Start, total=False):
    """Which records to read. By default all of them, from the oldest."""

    before: int | str | None
    """End before this `next_offset` or number. `last` counts back from it."""
    until: datetime | None
    """End before the first record that was stored then or later."""
    limit: int | None
    """At most this many records."""
    backwards: bool
    """Begin at the range's newest end."""


class PageRange(ReadRange, total=False):
    max_bytes: int | None
    """At most this many bytes, but at least one record."""


@dataclass(frozen=True, slots=True)
class Page:
    records: list[Record]
    """Oldest first, in a page that was read backwards too. There may be fewer than `limit`."""
    more: bool
    """Whether the range has further records in the direction of reading."""
    first_offset: str
    """The position before the page, which is the `before` of the next page backwards."""
    next_offset: str
    """The position after the page: the `from_offset` of the next page forwards, or of a tail."""
    up_to_date: bool
    """Whether the page ends where its stream does."""
    closed: bool
    """Whether no record will ever follow it."""
    id: str
    """The stream's ID, which differs between two streams that had the same name."""


class ReadPage(Operation[Page]):
    def __init__(self, stream: str, wanted: PageRange) -> None:
        super().__init__(stream)
        check_options("a page", wanted, PageRange.__optional_keys__)
        self.fields = encode_start(wanted) | {
            "before": wanted.get("before"),
            "until": encode_time(wanted.get("until")),
            "limit": wanted.get("limit"),
            "max_bytes": wanted.get("max_bytes"),
            "backwards": wanted.get("backwards") or None,
        }

    def item(self, last_deletion: str, take_stamp: TakeStamp) -> Item:
        given = {name: value for name, value in self.fields.items() if value is not None}
        return Item(self.stream, "none", self._encode("read", **given), is_read=True)

    def decode(self, reply: dict[str, Any], last_deletion: str) -> Page:
        return Page(
            records=decode_records(self.stream, reply),
            more=reply.get("more", not reply["up_to_date"]),
            first_offset=offset_in(reply, reply["first"]),
            next_offset=reply["next_offset"],
            up_to_date=reply["up_to_date"],
            closed=reply["closed"],
            id=reply["id"],
        )


async def read(
    executor: Executor, stream: str, wanted: ReadRange
) -> AsyncGenerator[Delivery, None]:
    check_options("a read", wanted, ReadRange.__optional_keys__)
    operation = ReadPage(stream, cast(PageRange, wanted))
    backwards = wanted.get("backwards")
    # Each page of a backward read names the range's start, and a later snapshot would move that.
    if backwards and operation.fields["from"] == "snapshot":
        start = await executor.one(ReadPage(stream, {"from_offset": "snapshot", "limit": 1}))
        operation.fields["from"] = start.first_offset
    limits = [wanted.get("limit"), wanted.get("last") if backwards else None]
    left = min((it for it in limits if it is not None), default=math.inf)
    stream_id = None
    while True:
        try:
            page = await executor.one(operation)
        except FreshetError as error:
            if stream_id and error.code == "beyond_tail":
                raise stream_replaced() from None
            raise
        # Since the last request, the name may have passed to a later stream.
        if page.id != (stream_id := stream_id or page.id):
            raise stream_replaced()
        left -= len(page.records)
        yield Delivery(stream, page.records[::-1] if backwards else page.records, is_last=False)
        if not page.more or left <= 0:
            return
        operation.fields |= {"last": None, "limit": None if left == math.inf else left}
        if backwards:
            operation.fields |= {"before": page.first_offset, "until": None}
        else:
            operation.fields |= {"from": page.next_offset, "since": None}
