"""A checkpointer for LangGraph. It needs the extra `freshet-client[langgraph]`.

Each namespace of a thread has a stream, with a record for each checkpoint and for each task's writes.
A checkpoint holds all of its values, so loading the latest reads only the stream's end.
"""

import asyncio
import secrets
from collections import OrderedDict
from collections.abc import AsyncGenerator, AsyncIterator, Coroutine, Iterator, Mapping, Sequence
from contextlib import aclosing
from dataclasses import dataclass, field
from typing import Any, TypeVar
from urllib.parse import quote, unquote

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import (
    WRITES_IDX_MAP,
    BaseCheckpointSaver,
    ChannelVersions,
    Checkpoint,
    CheckpointMetadata,
    CheckpointTuple,
    DeltaChannelHistory,
    get_checkpoint_id,
    get_serializable_checkpoint_metadata,
)
from langgraph.checkpoint.serde.base import SerializerProtocol

from ._client import AsyncFreshet
from ._error import FreshetError
from ._guarded_log import GuardedLog
from ._operations import AppendOptions
from ._plain import Freshet
from ._records import Record

__all__ = ["FreshetSaver", "StaleWorkerError"]

T = TypeVar("T")

# How many streams' ends a saver remembers.
_REMEMBERED_STREAMS = 100_000
# The records in the first page of a load, which are enough for most. Each further page has four times as many.
_FIRST_PAGE = 8
# LangGraph passes what a load's config has to each of the run's writes. Keys with this beginning stay out of metadata.
_MARK_KEY = "__freshet_writer"


class StaleWorkerError(Exception):
    """Another worker has written to the thread since this run loaded it. Nothing was stored."""


@dataclass(slots=True)
class _Writer:
    """Writes a stream for the runs that have loaded it since another worker last wrote.

    A run shows the mark that it got with its checkpoint. A run that found no checkpoint has no mark.
    """

    log: GuardedLog
    start: int
    """Where the stream ended when it was loaded."""
    takes_unmarked: bool
    """Whether the stream was empty then, or had never been loaded."""
    stale: set[str] = field(default_factory=set)
    """The checkpoints that runs without a mark were going on from under earlier writers."""
    latest: set[str] = field(default_factory=set)
    """The checkpoints that runs without a mark are going on from."""
    mark: str = field(default_factory=lambda: secrets.token_hex(8))
    first_writes: dict[str, int] = field(default_factory=dict)
    """Where each checkpoint's writes begin. LangGraph may store those before the checkpoint."""


class FreshetSaver(BaseCheckpointSaver[int]):
    """Keeps LangGraph's threads under `prefix`. With an `AsyncFreshet` it serves only asyncio.

    With `ttl`, a namespace of a thread is deleted once nobody has used it for that many seconds.
    """

    def __init__(
        self,
        client: Freshet | AsyncFreshet,
        prefix: str = "langgraph/",
        *,
        ttl: int | None = None,
        serde: SerializerProtocol | None = None,
    ) -> None:
        super().__init__(serde=serde)
        if not prefix.endswith("/"):
            raise ValueError("give a prefix that ends in /")
        self._plain = client if isinstance(client, Freshet) else None
        self._client = client._client if isinstance(client, Freshet) else client
        self._prefix = prefix
        self._options = AppendOptions(content_type="application/octet-stream")
        if ttl is not None:
            self._options["ttl"] = ttl
        self._writers: OrderedDict[str, _Writer] = OrderedDict()

    def get_tuple(self, config: RunnableConfig) -> CheckpointTuple | None:
        return self._run(self._load(config))

    async def aget_tuple(self, config: RunnableConfig) -> CheckpointTuple | None:
        return await self._arun(self._load(config))

    def list(
        self,
        config: RunnableConfig | None,
        *,
        filter: dict[str, Any] | None = None,
        before: RunnableConfig | None = None,
        limit: int | None = None,
    ) -> Iterator[CheckpointTuple]:
        yield from self._run(self._search(config, filter, before, limit))

    async def alist(
        self,
        config: RunnableConfig | None,
        *,
        filter: dict[str, Any] | None = None,
        before: RunnableConfig | None = None,
        limit: int | None = None,
    ) -> AsyncIterator[CheckpointTuple]:
        for found in await self._arun(self._search(config, filter, before, limit)):
            yield found

    def put(
        self,
        config: RunnableConfig,
        checkpoint: Checkpoint,
        metadata: CheckpointMetadata,
        new_versions: ChannelVersions,
    ) -> RunnableConfig:
        return self._run(self._put(config, checkpoint, metadata))

    async def aput(
        self,
        config: RunnableConfig,
        checkpoint: Checkpoint,
        metadata: CheckpointMetadata,
        new_versions: ChannelVersions,
    ) -> RunnableConfig:
        return await self._arun(self._put(config, checkpoint, metadata))

    def put_writes(
        self,
        config: RunnableConfig,
        writes: Sequence[tuple[str, Any]],
        task_id: str,
        task_path: str = "",
    ) -> None:
        self._run(self._put_writes(config, writes, task_id, task_path))

    async def aput_writes(
        self,
        config: RunnableConfig,
        writes: Sequence[tuple[str, Any]],
        task_id: str,
        task_path: str = "",
    ) -> None:
        await self._arun(self._put_writes(config, writes, task_id, task_path))

    def delete_thread(self, thread_id: str) -> None:
        self._run(self._delete(thread_id))

    async def adelete_thread(self, thread_id: str) -> None:
        await self._arun(self._delete(thread_id))

    def get_delta_channel_history(
        self, *, config: RunnableConfig, channels: Sequence[str]
    ) -> Mapping[str, DeltaChannelHistory]:
        return self._run(self._delta_history(config, channels))

    async def aget_delta_channel_history(
        self, *, config: RunnableConfig, channels: Sequence[str]
    ) -> Mapping[str, DeltaChannelHistory]:
        return await self._arun(self._delta_history(config, channels))

    def _run(self, work: Coroutine[Any, Any, T]) -> T:
        if not self._plain:
            work.close()
            raise TypeError("use the graph's methods for asyncio, or give the saver a Freshet")
        return self._plain._thread.run(work)

    async def _arun(self, work: Coroutine[Any, Any, T]) -> T:
        return await (asyncio.to_thread(self._run, work) if self._plain else work)

    def _folder(self, thread_id: object) -> str:
        return f"{self._prefix}@{quote(str(thread_id), safe='')}/"

    def _stream(self, config: RunnableConfig) -> str:
        names = config["configurable"]
        namespace = quote(names.get("checkpoint_ns", ""), safe=":|")
        return f"{self._folder(names['thread_id'])}@{namespace}"

    async def _load(self, config: RunnableConfig) -> CheckpointTuple | None:
        stream, wanted = self._stream(config), get_checkpoint_id(config)
        marks: dict[str, str] = {}
        async with aclosing(self._checkpoints(stream, marks)) as checkpoints:
            async for found in checkpoints:
                if wanted in (None, found.checkpoint["id"]):
                    found.config["configurable"][_MARK_KEY] = marks
                    return found
        return None

    async def _search(
        self,
        config: RunnableConfig | None,
        metadata: dict[str, Any] | None,
        before: RunnableConfig | None,
        limit: int | None,
    ) -> Sequence[CheckpointTuple]:
        if config and "checkpoint_ns" in config["configurable"]:
            streams = [self._stream(config)]
        else:
            prefix = self._folder(config["configurable"]["thread_id"]) if config else self._prefix
            streams = [listed.name async for listed in self._client.list(prefix)]
        only, end = (get_checkpoint_id(it) if it else None for it in (config, before))

        def matches(found: CheckpointTuple) -> bool:
            own = found.checkpoint["id"]
            is_in_range = (not only or own == only) and (not end or own < end)
            return is_in_range and all(
                found.metadata.get(k) == v for k, v in (metadata or {}).items()
            )

        matching: list[CheckpointTuple] = []
        for stream in streams:
            start = len(matching)
            async with aclosing(self._checkpoints(stream)) as checkpoints:
                async for found in checkpoints:
                    matching += [found] if matches(found) else []
                    if len(matching) - start == limit:
                        break
        if len(streams) > 1:
            matching.sort(key=lambda found: found.checkpoint["id"], reverse=True)
        return matching[:limit]

    async def _delta_history(
        self, config: RunnableConfig, channels: Sequence[str]
    ) -> Mapping[str, DeltaChannelHistory]:
        """Reads the ancestors in one pass, as far back as one of the channels lacks a value."""
        ancestors, wanted, unseeded = _LoadedCheckpoints(), get_checkpoint_id(config), set(channels)
        async with aclosing(self._checkpoints(self._stream(config))) as checkpoints:
            async for found in checkpoints:
                if wanted not in (None, found.checkpoint["id"]):
                    continue
                if ancestors.by_id:
                    unseeded -= found.checkpoint["channel_values"].keys()
                ancestors.by_id[wanted] = found
                if not found.parent_config or not unseeded:
                    break
                wanted = get_checkpoint_id(found.parent_config)
        return ancestors.get_delta_channel_history(config=config, channels=channels)

    async def _checkpoints(
        self, stream: str, marks: dict[str, str] | None = None
    ) -> AsyncGenerator[CheckpointTuple, None]:
        """Yields the stream's checkpoints, the last stored first."""
        writes: dict[str, list[Record]] = {}
        waiting: dict[str, Record] = {}
        seen: set[str] = set()
        async with aclosing(self._newest_first(stream, marks)) as records:
            async for record in records:
                checkpoint_id = record.headers["checkpoint"]
                if "writes-from" not in record.headers:
                    writes.setdefault(checkpoint_id, []).append(record)
                elif checkpoint_id not in seen:
                    seen.add(checkpoint_id)
                    waiting[checkpoint_id] = record
                for checkpoint_id, saved in tuple(waiting.items()):
                    if int(saved.headers["writes-from"]) < record.seq:
                        break
                    del waiting[checkpoint_id]
                    yield self._decode(saved, writes.pop(checkpoint_id, []))

    async def _newest_first(
        self, stream: str, marks: dict[str, str] | None
    ) -> AsyncGenerator[Record, None]:
        """If the read is for a run, `marks` gets the run's mark under the stream's name."""
        before, limit = None, _FIRST_PAGE
        while True:
            known = self._writers.get(stream)
            settled_end = known.log.end if known and not known.log.is_writing else None
            try:
                page = await self._client.page(stream, before=before, limit=limit, backwards=True)
            except FreshetError as error:
                if error.code != "not_found" or before:
                    raise
                page = None
            if marks is not None and not before:
                end = page.records[-1].seq + 1 if page and page.records else 0
                writer = self._note_end(stream, end, settled_end)
                # A later read may have been answered first, with another worker's records.
                marks[stream] = writer.mark if end >= writer.start else "stale"
            for record in reversed(page.records if page else []):
                yield record
            if not page or not page.more:
                return
            before, limit = page.first_offset, limit * 4

    def _note_end(self, stream: str, end: int, settled_end: int | None) -> _Writer:
        """`settled_end` is where the stream's log ended before the read, if it had no write in flight."""
        writer = self._writers.get(stream)
        if not writer or writer.log.has_failed or not (settled_end or 0) <= end <= writer.log.end:
            writer = self._begin_writer(stream, end)
        self._writers.move_to_end(stream)
        if len(self._writers) > _REMEMBERED_STREAMS:
            self._writers.popitem(last=False)
        return writer

    def _begin_writer(self, stream: str, end: int) -> _Writer:
        log, earlier = (
            GuardedLog(self._client, stream, end, self._options),
            self._writers.get(stream),
        )
        stale = earlier.stale | earlier.latest if earlier else set()
        self._writers[stream] = _Writer(log, end, not earlier or end == 0, stale)
        return self._writers[stream]

    def _decode(self, saved: Record, writes: Sequence[Record]) -> CheckpointTuple:
        thread_id, namespace = (unquote(it[1:]) for it in saved.stream.rsplit("/", 2)[1:])

        def config_of(checkpoint_id: str) -> RunnableConfig:
            names = {"thread_id": thread_id, "checkpoint_ns": namespace}
            return {"configurable": names | {"checkpoint_id": checkpoint_id}}

        by_place: dict[tuple[str, int], tuple[str, str, Any]] = {}
        for task_id, task_path, own in map(self._value_of, reversed(writes)):
            for index, (channel, value) in enumerate(own):
                place = (task_id, WRITES_IDX_MAP.get(channel, index))
                # A repeat changes no ordinary write, but replaces an error or an interrupt.
                if place[1] < 0 or place not in by_place:
                    by_place[place] = (task_path, channel, value)
        places = sorted(by_place, key=lambda place: (by_place[place][0], *place))
        pending = [(place[0], *by_place[place][1:]) for place in places]
        checkpoint, metadata, parent = self._value_of(saved)
        parent_config = config_of(parent) if parent else None
        return CheckpointTuple(
            config_of(checkpoint["id"]), checkpoint, metadata, parent_config, pending
        )

    def _value_of(self, record: Record) -> Any:
        return self.serde.loads_typed((record.headers["type"], record.value))

    async def _put(
        self, config: RunnableConfig, checkpoint: Checkpoint, metadata: CheckpointMetadata
    ) -> RunnableConfig:
        writer = await self._writer(config, successor=checkpoint["id"])
        parent, own = get_checkpoint_id(config), checkpoint["id"]
        writer.first_writes.pop(parent or "", None)
        start = writer.first_writes.setdefault(own, writer.log.end)
        value = [checkpoint, get_serializable_checkpoint_metadata(config, metadata), parent]
        await self._append(writer, value, {"checkpoint": own, "writes-from": str(start)})
        names = config["configurable"]
        marks = {writer.log.stream: writer.mark}
        place = {"thread_id": names["thread_id"], "checkpoint_ns": names.get("checkpoint_ns", "")}
        return {"configurable": place | {"checkpoint_id": own, _MARK_KEY: marks}}

    async def _put_writes(
        self, config: RunnableConfig, writes: Sequence[tuple[str, Any]], task_id: str, path: str
    ) -> None:
        writer, own = await self._writer(config), config["configurable"]["checkpoint_id"]
        writer.first_writes.setdefault(own, writer.log.end)
        await self._append(writer, [task_id, path, [[*it] for it in writes]], {"checkpoint": own})

    async def _writer(self, config: RunnableConfig, successor: str | None = None) -> _Writer:
        """The writer for a run that goes on from `config`, and perhaps to the checkpoint `successor`."""
        stream = self._stream(config)
        if stream not in self._writers:
            # No run has loaded the stream, as when a program stores checkpoints by itself.
            async with aclosing(self._newest_first(stream, {})) as records:
                await anext(records, None)
        writer, current = self._writers[stream], get_checkpoint_id(config) or ""
        if mark := config["configurable"].get(_MARK_KEY, {}).get(stream):
            may_write = mark == writer.mark
        else:
            may_write = writer.takes_unmarked and current not in writer.stale
            if successor:
                # LangGraph goes on to store later checkpoints, even after this one is refused.
                (writer.latest if may_write else writer.stale).add(successor)
                writer.latest.discard(current)
        if not may_write:
            raise StaleWorkerError(stream)
        return writer

    async def _append(self, writer: _Writer, value: object, headers: dict[str, str]) -> None:
        kind, body = self.serde.dumps_typed(value)
        try:
            await writer.log.append(body, headers | {"type": kind})
        except FreshetError as error:
            if error.code in ("not_next", "not_found", "stale_producer"):
                raise StaleWorkerError(writer.log.stream) from error
            raise

    async def _delete(self, thread_id: str) -> None:
        folder = self._folder(thread_id)
        streams = [listed.name async for listed in self._client.list(folder)]
        await asyncio.gather(*map(self._client.delete, streams))
        for stream in [it for it in self._writers if it.startswith(folder)]:
            self._begin_writer(stream, 0)


class _LoadedCheckpoints(BaseCheckpointSaver[int]):
    """Lets LangGraph's own walk over ancestors run without further reads."""

    def __init__(self) -> None:
        super().__init__()
        self.by_id: dict[str | None, CheckpointTuple] = {}

    def get_tuple(self, config: RunnableConfig) -> CheckpointTuple | None:
        return self.by_id.get(get_checkpoint_id(config))
