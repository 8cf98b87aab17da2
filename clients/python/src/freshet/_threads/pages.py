"""Backward reads of a thread's stream, in pages that begin small and grow."""

from collections.abc import AsyncGenerator

from .._client import AsyncFreshet
from .._error import FreshetError
from .._read import Page
from .._records import Record

# A first page is enough for most loads. Each further page is four times as large, three times over.
_FIRST_RECORDS = 8
_FIRST_BYTES = 128 << 10
_GROWTHS = 3


async def read_before(
    client: AsyncFreshet, stream: str, before: int | str | None, pages_read: int = 0
) -> Page | None:
    """Gives `None` if the stream is missing, or is not the one that `before` is from."""
    growth = 4 ** min(pages_read, _GROWTHS)
    limit, max_bytes = _FIRST_RECORDS * growth, _FIRST_BYTES * growth
    try:
        return await client.page(
            stream, before=before, limit=limit, max_bytes=max_bytes, backwards=True
        )
    except FreshetError as error:
        if error.code not in ("not_found", "beyond_tail"):
            raise
        return None


async def newest_first(
    client: AsyncFreshet, stream: str, end: int | None
) -> AsyncGenerator[Record, None]:
    """Yields the stream's records before `end`, or all, for as long as the stream exists."""
    before: int | str | None = end
    pages_read = 0
    while page := await read_before(client, stream, before, pages_read):
        for record in reversed(page.records):
            yield record
        if not page.more:
            return
        before, pages_read = page.first_offset, pages_read + 1
