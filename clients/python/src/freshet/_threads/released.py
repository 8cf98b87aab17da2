"""Reads what the saver of 0.4.0 has stored.

That saver gave each namespace a stream: `@` in the thread's folder for the root graph, and `@` and the
namespace for a subgraph. The root graph's stream goes on as the thread's, and the others are only read.
A record's headers describe it, and a checkpoint is serialised together with its values.
"""

import asyncio
from collections.abc import AsyncGenerator, Mapping
from contextlib import aclosing
from urllib.parse import quote, unquote

from .._client import AsyncFreshet
from .._error import FreshetError
from .._records import Record
from .pages import newest_first, read_before
from .records import Content, Directory, Entry, key_of

# All entries count as one run's, before any other. So their IDs order them.
RUN = -1


def has_written(record: Record) -> bool:
    return "checkpoint" in record.headers


def decode_directory(record: Record) -> Directory:
    return Directory({key_of(""): record.seq}, is_from_0_4_0=True)


def decode_entry(record: Record) -> Entry:
    headers = record.headers
    namespace = unquote(record.stream.rpartition("/")[2][1:])
    channels: dict[str, tuple[str, bytes]] | None = {} if "writes-from" in headers else None
    content = Content(namespace, headers["checkpoint"], (headers["type"], record.value), channels)
    previous = record.seq - 1 if record.seq else None
    return Entry(record.seq, content, previous, int(headers.get("writes-from", record.seq)), RUN)


async def subgraph_streams(client: AsyncFreshet, stream: str) -> list[str]:
    """The streams beside the thread's own `stream`."""
    return [it.name async for it in client.list(stream.removesuffix("@")) if it.name != stream]


async def subgraph_ends(client: AsyncFreshet, stream: str) -> dict[str, int]:
    """Where each subgraph's stream ends, under what its name adds to the thread's own `stream`."""

    async def end_of(name: str) -> int:
        try:
            return (await client.info(name)).next
        except FreshetError as error:
            if error.code != "not_found":
                raise
            return 0

    names = await subgraph_streams(client, stream)
    ends = await asyncio.gather(*map(end_of, names))
    return {name.removeprefix(stream): end for name, end in zip(names, ends) if end}


async def _suffixes(client: AsyncFreshet, stream: str, ends: Mapping[str, int] | None) -> list[str]:
    if ends is not None:
        return [*ends]
    return [it.removeprefix(stream) for it in await subgraph_streams(client, stream)]


async def subgraph_entries(
    client: AsyncFreshet, stream: str, ends: Mapping[str, int] | None, namespace: str | None
) -> AsyncGenerator[Entry, None]:
    """Yields the entries of one subgraph's stream, or of each in turn, newest first.

    Once the thread has `ends`, only a stale worker of 0.4.0 can have written beyond them.
    """
    if namespace is None:
        suffixes = await _suffixes(client, stream, ends)
    else:
        suffixes = [quote(namespace, safe=":|")]
    for suffix in suffixes:
        if ends is None or suffix in ends:
            older = newest_first(client, stream + suffix, ends[suffix] if ends else None)
            async with aclosing(older) as records:
                async for record in records:
                    yield decode_entry(record)


async def renew_subgraphs(
    client: AsyncFreshet, stream: str, ends: Mapping[str, int] | None, with_calls: bool
) -> None:
    """Each stream has its own TTL, which must not end while the thread needs the stream.

    A namespace with a task's ID is one call's. Any other is the memory of a subgraph.
    """
    needed = [it for it in await _suffixes(client, stream, ends) if with_calls or ":" not in it]
    await asyncio.gather(*(read_before(client, stream + it, 0) for it in needed))
