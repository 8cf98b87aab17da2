"""A thread as of one position of its stream: finds its checkpoints, and gives new entries their places."""

import asyncio
import time
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from contextlib import aclosing
from dataclasses import dataclass, replace
from typing import Self

from .. import _timing
from .._client import AsyncFreshet
from .._read import Page
from .._records import Record, seq_at
from . import records, released
from .pages import read_before
from .records import Content, Directory, Entry, Heads, key_of

# How many heads each record's directory has. Beyond that, they move to a segment.
_RECENT_HEADS = 16
# Segments are merged up to this many heads.
_SEGMENT_HEADS = 16_384


class ThreadDeleted(Exception):
    """The thread's stream was deleted, or has expired, while it was being read."""


@dataclass(frozen=True, slots=True)
class Saved:
    checkpoint: Entry
    writes: Sequence[Entry]
    """Oldest first."""


class Thread:
    def __init__(self, client: AsyncFreshet, stream: str, last_page: Page | None) -> None:
        self._client = client
        self.stream = stream
        self.opened_at = last_page.next_offset if last_page else None
        """The position at which it was read. It is `None` if there was no stream."""
        self._id = last_page.id if last_page else None
        self._last_records = last_page.records if last_page else []
        self._run = self._end = seq_at(self.opened_at or 0)
        self._directory = Directory()
        if self._last_records:
            last = self._last_records[-1]
            reader = released if released.has_written(last) else records
            self._directory = reader.decode_directory(last)
        self._segments: dict[int, Heads] = {}
        # The run of each checkpoint that others have been compared with.
        self._runs: dict[str, int | None] = {}
        # The first of the new writes of each checkpoint, under its namespace and ID.
        self._first_writes: dict[tuple[str, str], int] = {}
        self._renewed_at: float | None = None
        self.wait_until_stored: Callable[[int], Awaitable[None]] | None = None
        """For a writer that reads on: waits for the placed records before a number."""

    @classmethod
    async def open(cls, client: AsyncFreshet, stream: str, at: str | None = None) -> Self:
        """Reads the thread as it is now, or as it was `at` a position."""
        page = await read_before(client, stream, at)
        if at and not page:
            raise ThreadDeleted
        return cls(client, stream, page)

    async def renew_older_streams(self) -> None:
        """Each use renews the thread's own stream, and must do as much for those of 0.4.0's subgraphs."""
        if not self._directory.is_from_0_4_0:
            return
        now = time.monotonic()
        if self._renewed_at is None or now - self._renewed_at >= _timing.THREAD_RENEWAL_INTERVAL:
            self._renewed_at = now
            latest, ends = await self.find(""), await self._older_ends()
            is_in_old_step = latest is not None and latest.checkpoint.run == released.RUN
            await released.renew_subgraphs(self._client, self.stream, ends, is_in_old_step)

    async def _older_ends(self) -> Heads | None:
        seq = self._directory.older_ends
        return None if seq is None else await self._segment(seq)

    async def find(self, namespace: str, checkpoint_id: str | None = None) -> Saved | None:
        """The checkpoint with this ID. By default the latest, which is the last that was stored."""
        async with aclosing(self.checkpoints(namespace)) as checkpoints:
            async for saved in checkpoints:
                if checkpoint_id in (None, saved.checkpoint.content.checkpoint_id):
                    return saved
        return None

    async def latest_id(self, namespace: str) -> str | None:
        latest = await self.find(namespace)
        return latest.checkpoint.content.checkpoint_id if latest else None

    async def is_older(self, checkpoint: Entry, other_id: str) -> bool:
        """Whether a checkpoint was made before another, which may be in any namespace.

        IDs come from each worker's clock, so they order only one run's checkpoints. Nor will the order of
        storing do, since a subgraph does not wait for its parent's checkpoint to be stored.
        An ID that the thread does not have stands for its time.
        """
        if other_id not in self._runs:
            self._runs[other_id] = await self._run_of(other_id)
        other_run = self._runs[other_id]
        if other_run is None or other_run == checkpoint.run:
            return checkpoint.content.checkpoint_id < other_id
        return checkpoint.run < other_run

    async def _run_of(self, checkpoint_id: str) -> int | None:
        async with aclosing(self._entries(None)) as entries:
            async for entry in entries:
                content = entry.content
                if content.checkpoint_id == checkpoint_id and content.channels is not None:
                    return entry.run
        return None

    async def checkpoints(self, namespace: str | None) -> AsyncGenerator[Saved, None]:
        """Yields the checkpoints of one namespace, or of all, the last stored first."""
        writes: dict[tuple[str, str], list[Entry]] = {}
        # The checkpoints whose writes may lie further back.
        waiting: dict[tuple[str, str], Entry] = {}
        seen: set[tuple[str, str]] = set()
        async with aclosing(self._entries(namespace)) as entries:
            async for entry in entries:
                name = entry.content.namespace, entry.content.checkpoint_id
                if entry.content.channels is None:
                    needs = entry.content.needs
                    if not needs or (entry.content.namespace, needs) in seen:
                        writes.setdefault(name, []).append(entry)
                elif name not in seen:
                    seen.add(name)
                    waiting[name] = entry
                for name, checkpoint in tuple(waiting.items()):
                    if checkpoint.writes_from < entry.seq:
                        break
                    yield Saved(waiting.pop(name), writes.pop(name, [])[::-1])

    async def _entries(self, namespace: str | None) -> AsyncGenerator[Entry, None]:
        seq = self._end - 1 if namespace is None else await self._head(key_of(namespace))
        page, pages_read = self._last_records, 0
        while seq is not None and seq >= 0:
            if not page or not page[0].seq <= seq <= page[-1].seq:
                page, pages_read = await self._read_before(seq + 1, pages_read), pages_read + 1
                if not page:
                    # The older records have been trimmed.
                    break
            record = page[seq - page[0].seq]
            reader = released if released.has_written(record) else records
            entry = reader.decode_entry(record)
            if entry and namespace in (None, entry.content.namespace):
                yield entry
            seq = entry.previous if entry and namespace is not None else seq - 1
        if self._directory.is_from_0_4_0 and namespace != "":
            ends = await self._older_ends()
            older = released.subgraph_entries(self._client, self.stream, ends, namespace)
            async with aclosing(older):
                async for entry in older:
                    yield entry

    async def _read_before(self, before: int, pages_read: int = 0) -> list[Record]:
        if self.wait_until_stored:
            await self.wait_until_stored(before)
        page = await read_before(self._client, self.stream, before, pages_read)
        if not page or page.id != self._id:
            raise ThreadDeleted
        return page.records

    async def _head(self, key: str) -> int | None:
        directory = self._directory
        if key in directory.recent or key == key_of(""):
            return directory.recent.get(key)
        segments = await asyncio.gather(*(self._segment(seq) for seq, _ in directory.segments))
        return next((heads[key] for heads in reversed(segments) if key in heads), None)

    async def _segment(self, seq: int) -> Heads:
        if seq not in self._segments:
            page = await self._read_before(seq + 1)
            self._segments[seq] = records.decode_segment(page[-1]) if page else {}
        return self._segments[seq]

    async def place(self, content: Content) -> list[bytes]:
        """Makes the records that add an entry at the thread's end, and counts them as part of it.

        The caller must store them there, and call this once at a time.
        """
        key = key_of(content.namespace)
        previous = await self._head(key)
        is_full = len(self._directory.recent) >= _RECENT_HEADS and key not in self._directory.recent
        placed = [await self._place_segment()] if is_full else []
        if self._directory.is_from_0_4_0 and self._directory.older_ends is None:
            placed.append(await self._place_older_ends())
        name, seq = (content.namespace, content.checkpoint_id), self._end
        entry = Entry(seq, content, previous, self._first_writes.setdefault(name, seq), self._run)
        self._directory = replace(self._directory, recent={**self._directory.recent, key: seq})
        self._end += 1
        return [*placed, records.encode_entry(entry, self._directory)]

    async def _place_older_ends(self) -> bytes:
        """No fence reaches the streams of 0.4.0's subgraphs, so the thread says how far they count."""
        ends = await released.subgraph_ends(self._client, self.stream)
        self._segments[self._end] = ends
        self._directory = replace(self._directory, older_ends=self._end)
        self._end += 1
        return records.encode_segment(ends, self._directory)

    async def _place_segment(self) -> bytes:
        """Takes in the newest segments that are no larger, so each head is rewritten only a few times."""
        heads, segments = {**self._directory.recent}, [*self._directory.segments]
        root = {key_of(""): heads.pop(key_of(""))} if key_of("") in heads else {}
        while segments and segments[-1][1] <= min(len(heads), _SEGMENT_HEADS // 2):
            heads = {**await self._segment(segments.pop()[0]), **heads}
        self._segments[self._end] = heads
        segments.append((self._end, len(heads)))
        self._directory = replace(self._directory, recent=root, segments=segments)
        self._end += 1
        return records.encode_segment(heads, self._directory)
