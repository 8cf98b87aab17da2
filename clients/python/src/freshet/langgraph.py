"""A checkpointer for LangGraph. It needs the extra `freshet-client[langgraph]`.

A thread has one stream for all its namespaces, and so one fence and one TTL. A run claims the stream
as it loads, so the newest run wins. No other load claims anything.
"""

import asyncio
import heapq
from collections.abc import (
    AsyncIterator,
    Awaitable,
    Callable,
    Coroutine,
    Iterator,
    Mapping,
    Sequence,
)
from contextlib import aclosing, suppress
from typing import Any, TypeVar
from urllib.parse import quote, unquote

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import (
    BaseCheckpointSaver,
    ChannelVersions,
    Checkpoint,
    CheckpointMetadata,
    CheckpointTuple,
    DeltaChannelHistory,
    get_checkpoint_id,
)
from langgraph.checkpoint.serde.base import SerializerProtocol

from ._client import AsyncFreshet
from ._event_gate import CURRENT_GATE
from ._plain import Freshet
from ._records import StreamSettings
from ._threads import codec, released
from ._threads.callers import Callers, hold_if_updates, is_nested, mark_seen, seen_by, take_held
from ._threads.codec import namespace_of
from ._threads.guarded_log import CONTENT_TYPE, end_claim
from ._threads.queued import QueuedCheckpoints
from ._threads.thread import Thread, ThreadDeleted
from ._threads.writers import Run, StaleWorkerError, Write, write_alone

__all__ = ["FreshetSaver", "StaleWorkerError"]

T = TypeVar("T")


class FreshetSaver(BaseCheckpointSaver[int]):
    """Keeps LangGraph's threads under `prefix`. With an `AsyncFreshet` it serves only asyncio.

    With `ttl`, a thread is deleted once nobody has used it for that many seconds.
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
        self._settings = StreamSettings(content_type=CONTENT_TYPE)
        if ttl is not None:
            self._settings["ttl"] = ttl
        self._callers = Callers(self._client, self._settings)
        self._queued = QueuedCheckpoints()

    def get_tuple(self, config: RunnableConfig) -> CheckpointTuple | None:
        return self._call(self._load(config, self._run_of(config)))

    async def aget_tuple(self, config: RunnableConfig) -> CheckpointTuple | None:
        run = self._run_of(config, is_awaited=True)
        return await self._acall(self._load(config, run))

    def list(
        self,
        config: RunnableConfig | None,
        *,
        filter: dict[str, Any] | None = None,
        before: RunnableConfig | None = None,
        limit: int | None = None,
    ) -> Iterator[CheckpointTuple]:
        search = self._search(config, self._run_of(config), filter, before, limit)
        yield from self._call(search)

    async def alist(
        self,
        config: RunnableConfig | None,
        *,
        filter: dict[str, Any] | None = None,
        before: RunnableConfig | None = None,
        limit: int | None = None,
    ) -> AsyncIterator[CheckpointTuple]:
        search = self._search(config, self._run_of(config), filter, before, limit)
        for found in await self._acall(search):
            yield found

    def put(
        self,
        config: RunnableConfig,
        checkpoint: Checkpoint,
        metadata: CheckpointMetadata,
        new_versions: ChannelVersions,
    ) -> RunnableConfig:
        changed = self._queued.serialise(self.serde, checkpoint, new_versions)
        write = codec.encode_checkpoint(self.serde, config, checkpoint, metadata, changed)
        return self._call(self._write(config, self._run_of(config), write))

    async def aput(
        self,
        config: RunnableConfig,
        checkpoint: Checkpoint,
        metadata: CheckpointMetadata,
        new_versions: ChannelVersions,
    ) -> RunnableConfig:
        changed = self._queued.serialise(self.serde, checkpoint, new_versions)
        write = codec.encode_checkpoint(self.serde, config, checkpoint, metadata, changed)
        return await self._awrite(config, write)

    def put_writes(
        self,
        config: RunnableConfig,
        writes: Sequence[tuple[str, Any]],
        task_id: str,
        task_path: str = "",
    ) -> None:
        write = codec.encode_writes(self.serde, config, writes, task_id, task_path)
        if (run := self._run_of(config)) or not hold_if_updates(config, write, task_path):
            self._call(self._write(config, run, write))

    async def aput_writes(
        self,
        config: RunnableConfig,
        writes: Sequence[tuple[str, Any]],
        task_id: str,
        task_path: str = "",
    ) -> None:
        write = codec.encode_writes(self.serde, config, writes, task_id, task_path)
        if self._run_of(config, is_awaited=True) or not hold_if_updates(config, write, task_path):
            await self._awrite(config, write)

    def get_next_version(self, current: int | None, channel: None) -> int:
        self._queued.keep_before_step(self.serde)
        return super().get_next_version(current, channel)

    def delete_thread(self, thread_id: str) -> None:
        self._call(self._delete(thread_id))

    async def adelete_thread(self, thread_id: str) -> None:
        await self._acall(self._delete(thread_id))

    def get_delta_channel_history(
        self, *, config: RunnableConfig, channels: Sequence[str]
    ) -> Mapping[str, DeltaChannelHistory]:
        return self._call(self._delta_history(config, self._run_of(config), channels))

    async def aget_delta_channel_history(
        self, *, config: RunnableConfig, channels: Sequence[str]
    ) -> Mapping[str, DeltaChannelHistory]:
        return await self._acall(self._delta_history(config, self._run_of(config), channels))

    def _call(self, work: Coroutine[Any, Any, T]) -> T:
        if not self._plain:
            work.close()
            raise TypeError("use the graph's methods for asyncio, or give the saver a Freshet")
        return self._plain._thread.run(work)

    async def _acall(self, work: Coroutine[Any, Any, T]) -> T:
        return await (self._plain._thread.run_from_loop(work) if self._plain else work)

    def _stream(self, thread_id: object) -> str:
        return f"{self._prefix}@{quote(str(thread_id), safe='')}/@"

    def _run_of(self, config: RunnableConfig | None, is_awaited: bool = False) -> Run | None:
        """Call this on the caller's thread, in the caller's context."""
        if not config:
            return None
        return self._callers.run_of(
            config, self._stream(config["configurable"]["thread_id"]), is_awaited
        )

    async def _awrite(self, config: RunnableConfig, write: Write) -> RunnableConfig:
        if run := self._run_of(config, is_awaited=True):
            await run.wait_for_events()
        return await self._acall(self._write(config, run, write))

    async def _read(
        self, config: RunnableConfig, run: Run | None, work: Callable[[Thread], Awaitable[T]]
    ) -> T:
        async def use(thread: Thread) -> T:
            if "ttl" in self._settings:
                await thread.renew_older_streams()
            return await work(thread)

        if run and (run.has_claim or not is_nested(config)):
            return await run.read(use)
        stream = self._stream(config["configurable"]["thread_id"])
        if (gate := CURRENT_GATE.get()) and (epoch := gate.earlier_claims.get(stream)):
            await end_claim(self._client, stream, epoch)
            gate.earlier_claims.pop(stream, None)
        while True:
            with suppress(ThreadDeleted):
                return await use(await Thread.open(self._client, stream))

    async def _write(self, config: RunnableConfig, run: Run | None, write: Write) -> RunnableConfig:
        thread_id = config["configurable"]["thread_id"]
        if run:
            await run.write(write)
        else:
            stream = self._stream(thread_id)
            writes = [*take_held(config, write.content.checkpoint_id), write]
            await write_alone(self._client, stream, self._settings, writes, seen_by(config, stream))
        return codec.config_of(thread_id, write.content.namespace, write.content.checkpoint_id)

    async def _load(self, config: RunnableConfig, run: Run | None) -> CheckpointTuple | None:
        namespace, wanted = namespace_of(config), get_checkpoint_id(config) or None

        async def load(thread: Thread) -> CheckpointTuple | None:
            saved = latest = await thread.find(namespace)
            latest_id = latest.checkpoint.content.checkpoint_id if latest else None
            if wanted not in (None, latest_id):
                saved = await thread.find(namespace, wanted)
            if run and not run.has_claim:
                run.seen[namespace] = latest_id
            if not saved or not latest:
                return None
            found = codec.decode(self.serde, str(config["configurable"]["thread_id"]), saved)
            if run:
                run.note_loaded(saved.checkpoint.content)
            else:
                for own in filter(None, (found.config, found.parent_config)):
                    mark_seen(own, thread.stream, latest.checkpoint.content.checkpoint_id)
            return found

        return await self._read(config, run, load)

    async def _search(
        self,
        config: RunnableConfig | None,
        run: Run | None,
        metadata: dict[str, Any] | None,
        before: RunnableConfig | None,
        limit: int | None,
    ) -> Sequence[CheckpointTuple]:
        if not config:
            each = [
                await self._search(it, None, metadata, before, limit)
                async for it in self._threads()
            ]
            return [*heapq.merge(*each, key=lambda it: it.checkpoint["id"], reverse=True)][:limit]
        names = config["configurable"]
        only, end = get_checkpoint_id(config), get_checkpoint_id(before) if before else None

        async def search(thread: Thread) -> Sequence[CheckpointTuple]:
            matching: list[CheckpointTuple] = []
            async with aclosing(thread.checkpoints(names.get("checkpoint_ns"))) as checkpoints:
                async for saved in checkpoints:
                    if only and saved.checkpoint.content.checkpoint_id != only:
                        continue
                    if end and not await thread.is_older(saved.checkpoint, end):
                        continue
                    found = codec.decode(self.serde, str(names["thread_id"]), saved)
                    if all(found.metadata.get(k) == v for k, v in (metadata or {}).items()):
                        matching.append(found)
                        if limit is not None and len(matching) >= limit:
                            break
            return matching[:limit]

        return await self._read(config, run, search)

    async def _threads(self) -> AsyncIterator[RunnableConfig]:
        async for listed in self._client.list(self._prefix):
            thread_id = unquote(listed.name[len(self._prefix) + 1 : -2])
            if listed.name == self._stream(thread_id):
                yield {"configurable": {"thread_id": thread_id}}

    async def _delta_history(
        self, config: RunnableConfig, run: Run | None, channels: Sequence[str]
    ) -> Mapping[str, DeltaChannelHistory]:
        async def read_ancestors(thread: Thread) -> _LoadedCheckpoints:
            """Reads them in one pass, as far back as one of the channels lacks a value."""
            ancestors, unseeded = _LoadedCheckpoints(), set(channels)
            wanted = get_checkpoint_id(config)
            async with aclosing(thread.checkpoints(namespace_of(config))) as checkpoints:
                async for saved in checkpoints:
                    if wanted not in (None, saved.checkpoint.content.checkpoint_id):
                        continue
                    found = codec.decode(self.serde, config["configurable"]["thread_id"], saved)
                    if ancestors.by_id:
                        unseeded -= found.checkpoint["channel_values"].keys()
                    ancestors.by_id[wanted] = found
                    if not found.parent_config or not unseeded:
                        break
                    wanted = get_checkpoint_id(found.parent_config)
            return ancestors

        ancestors = await self._read(config, run, read_ancestors)
        return ancestors.get_delta_channel_history(config=config, channels=channels)

    async def _delete(self, thread_id: str) -> None:
        """Nothing leads to the streams of 0.4.0's subgraphs once the thread's own has gone."""
        stream = self._stream(thread_id)
        await self._client.delete(stream)
        older = await released.subgraph_streams(self._client, stream)
        await asyncio.gather(*map(self._client.delete, older))


class _LoadedCheckpoints(BaseCheckpointSaver[int]):
    """Lets LangGraph's own walk over ancestors run without further reads."""

    def __init__(self) -> None:
        super().__init__()
        self.by_id: dict[str | None, CheckpointTuple] = {}

    def get_tuple(self, config: RunnableConfig) -> CheckpointTuple | None:
        return self.by_id.get(get_checkpoint_id(config))
