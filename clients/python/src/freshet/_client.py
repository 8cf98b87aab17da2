"""The client for asyncio, which is also what the plain client runs."""

import asyncio
import inspect
from collections.abc import AsyncGenerator, AsyncIterable, Callable, Iterable, Sequence
from contextlib import AsyncExitStack, aclosing
from functools import partial
from typing import Any, Self, Unpack
from urllib.parse import urlencode

import httpx

from . import _tail, _timing
from ._batch import send_destructive, send_item
from ._cluster import LAST_DELETION_HEADER, NO_DELETION, Cluster, Request, Token
from ._dispatcher import ProducerOptions
from ._error import FreshetError
from ._feed import CHANGES_PER_SAVED_POSITION, Change, ChangeOptions, RepeatFilter, feed_events
from ._handle import ProducerHandle, SharedProducerState
from ._process import ProcessLocal
from ._records import (
    Headers,
    ListedStream,
    Record,
    StreamInfo,
    StreamSettings,
    decode_info,
    decode_listed,
    encode_settings,
    offset_at,
    stream_path,
)
from ._stream_queue import Outcome, QueuedRecord, RecordSequence
from ._tail import Delivery, OnEnd, Start, TailSources
from ._work import AsyncWork
from ._worker import DEFAULT_BATCH_RECORDS, BatchHandler, GroupStatus, GroupWorker, group_status

_ABSENT = ("not_found", "gone")


class AsyncProducer:
    """Appends records to any number of streams, each once and in order."""

    def __init__(self, handles: ProcessLocal[ProducerHandle]) -> None:
        self._handles = handles

    async def append(
        self, stream: str, value: Any, *, headers: Headers | None = None
    ) -> asyncio.Future[int]:
        """Queues a record behind the earlier ones of its stream, waiting only for room to do so.

        The future gives the record's number once it is durable. If a record fails, so do all of
        this producer's later records for that stream.
        """
        receipt = asyncio.get_running_loop().create_future()
        handle = self._handles.get()
        await _enqueue(handle, handle.encode(stream, value, headers, partial(_resolve, receipt)))
        return receipt

    async def append_all(
        self,
        stream: str,
        values: Iterable[Any] | AsyncIterable[Any],
        *,
        headers: Headers | None = None,
    ) -> None:
        """Appends values as they come, and returns once all are durable.

        It stops at the first failure, so what is stored is always a beginning of the values. If the
        stream is deleted meanwhile, it fails with `not_found`, and neither creates nor fills another.
        """
        handle = self._handles.get()
        sequence = RecordSequence()
        async for value in values if isinstance(values, AsyncIterable) else _iterate(values):
            if sequence.failure:
                break
            await _enqueue(handle, handle.encode(stream, value, headers), sequence)
        await handle.finish(sequence)

    async def flush(self) -> None:
        """Waits until this producer's records so far are settled. It raises if any has ever failed."""
        await self._handles.get().flush()


async def _enqueue(
    handle: ProducerHandle, record: QueuedRecord, sequence: RecordSequence | None = None
) -> None:
    await handle.dispatcher.wait_for_room()
    handle.dispatcher.reserve(record)
    handle.enqueue(record, sequence)


def _resolve(receipt: asyncio.Future[int], outcome: Outcome) -> None:
    if receipt.cancelled():
        return
    if isinstance(outcome, FreshetError):
        receipt.set_exception(outcome)
    else:
        receipt.set_result(outcome)


class AsyncFreshet:
    """A client for one cluster. Use it with `async with`, or call `aclose`.

    `url` is a load balancer, or some nodes. `token` is a token, or a function that gets one, which is
    called again whenever a node refuses the last. A call or a broken tail is retried for `patience`
    seconds. `transport` takes httpx's settings for TLS and proxies.

    After `fork()` the child has connections and producer IDs of its own. That cannot be so for a
    `transport` that the parent has used, so then the child's calls raise.
    """

    def __init__(
        self,
        url: str | Sequence[str],
        *,
        token: Token | None = None,
        patience: float = _timing.DEFAULT_PATIENCE,
        transport: httpx.AsyncBaseTransport | None = None,
    ) -> None:
        self._cluster = Cluster(url, token, patience, transport)
        self._on_close: ProcessLocal[AsyncExitStack] = ProcessLocal(AsyncExitStack)
        self._producers = ProcessLocal(partial(SharedProducerState, self._cluster))

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.aclose()

    async def aclose(self) -> None:
        """Flushes the client's producers, makes its workers leave, and closes its connections."""
        async with aclosing(self._cluster), aclosing(self._on_close.get()):
            await self._producers.get().flush()

    def producer(self, **options: Unpack[ProducerOptions]) -> AsyncProducer:
        """Makes a producer, which is cheap: those with the same options share calls and a buffer.

        A failure stays with its producer, so make one for each request or job.
        """
        return AsyncProducer(self._handles(options))

    async def create(self, stream: str, **settings: Unpack[StreamSettings]) -> StreamInfo:
        """Creates a stream. It is no error if the stream exists with the same settings."""
        # The node rejects a misspelt setting, so that is passed on as it is.
        item = {"create": {"stream": stream, **settings, **encode_settings(settings)}}
        return decode_info(stream, await send_item(self._cluster, item, "idempotent"))

    async def fork(self, stream: str, *, source: str, before: int | str | None = None) -> None:
        """Creates a stream that begins with the records of `source`, or those `before` a position.

        That is a `next_offset` or a record's number.
        No record is copied. It is no error if the same fork exists.
        """
        headers = {"stream-forked-from": stream_path(source), LAST_DELETION_HEADER: NO_DELETION}
        if before is not None:
            headers["stream-fork-offset"] = before if isinstance(before, str) else offset_at(before)
        await self._cluster.call_with_retries(Request("PUT", stream_path(stream), headers=headers))

    async def info(self, stream: str) -> StreamInfo:
        item = {"inspect": {"stream": stream}}
        return decode_info(stream, await send_item(self._cluster, item, "none"))

    async def group_status(self, prefix: str, *, group: str) -> GroupStatus:
        """How far behind the workers of `group` are, which follow `prefix`."""
        return await group_status(self._cluster, prefix, group)

    async def list(self, prefix: str = "") -> AsyncGenerator[ListedStream, None]:
        """Yields the streams whose names begin with `prefix`, in the order of their names."""
        async for page in self._list_pages(prefix):
            for stream in page:
                yield stream

    def read(self, stream: str, **start: Unpack[Start]) -> AsyncGenerator[Record, None]:
        """Yields a stream's records, and ends when it has caught up."""
        return _unpack(_tail.read(self._cluster, stream, start))

    def tail(
        self, streams: TailSources, *, on_end: OnEnd | None = None, **start: Unpack[Start]
    ) -> AsyncGenerator[Record, None]:
        """Yields the records of up to 10,000 streams, and waits for more until all are closed.

        It resumes by itself after a failure, and repeats and misses nothing. `on_end` is called when
        one stream ends, with its error if it has one. Without it, such an error ends the whole tail.
        """
        return _unpack(_tail.tail(self._cluster, streams, start), on_end)

    async def feed(
        self,
        prefix: str,
        *,
        live: bool = True,
        on_position: Callable[[str], object] | None = None,
        **options: Unpack[ChangeOptions],
    ) -> AsyncGenerator[Change, None]:
        """Yields the changes of every stream whose name begins with `prefix`.

        It resumes by itself after a failure, and misses nothing. Unless it is `live`, it ends once it
        has caught up. `on_position` is called about once a second, between changes, with a position
        that may be saved.
        """
        limit = CHANGES_PER_SAVED_POSITION if on_position else None
        events = feed_events(self._cluster, prefix, options, RepeatFilter(), limit, live)
        async with aclosing(events):
            async for event in events:
                if isinstance(event, Change):
                    yield event
                elif on_position and inspect.isawaitable(saved := on_position(event)):
                    await saved

    def work(
        self,
        prefix: str,
        *,
        group: str,
        auto_commit: bool | None = None,
        worker: str | None = None,
        lease: int = _timing.DEFAULT_LEASE,
        **options: Unpack[ChangeOptions],
    ) -> AsyncWork:
        """Like `feed`, for this worker's share of the streams, from its group's saved position.

        A change comes again, to some worker, until it is committed, and may do so after a takeover.
        `auto_commit` must be given. With True, asking for a change commits the one before, so the loop
        must finish each change before it goes on. With False, only the result's `commit` does.

        `group` names a stream outside the prefix, in which the cluster keeps the group's state.
        `worker` is a name that no other running worker has, by default a random one. A worker that
        has died keeps its streams for `lease` seconds.
        """
        return AsyncWork(partial(self._worker, prefix, group, worker, lease, options), auto_commit)

    async def work_in_batches(
        self,
        prefix: str,
        handle: BatchHandler,
        *,
        group: str,
        max_records: int = DEFAULT_BATCH_RECORDS,
        linger: float = 0,
        worker: str | None = None,
        lease: int = _timing.DEFAULT_LEASE,
        **options: Unpack[ChangeOptions],
    ) -> None:
        """Like `work`, but gives `handle` lists of changes, and commits each once `handle` is done.

        A batch is full at `max_records`, where a change without records counts as one. Until then it
        waits for `linger` seconds, and up to one more. This goes on until `handle` raises, or the
        client is closed.
        """
        member = self._worker(prefix, group, worker, lease, options)
        async with aclosing(member.batches(max_records, linger)) as batches:
            async for batch in batches:
                if inspect.isawaitable(handled := handle(batch)):
                    await handled

    async def close_stream(self, stream: str) -> None:
        """Ends a stream for good. Records that a producer has not yet stored are refused."""
        await send_destructive(self._cluster, "close", stream)

    async def trim(self, stream: str, *, before: int | str) -> None:
        """Drops the records `before` a `next_offset`, or a record's number."""
        await send_destructive(self._cluster, "trim", stream, before=before)

    async def delete(self, stream: str) -> None:
        """Deletes a stream. It is no error if there is none."""
        try:
            await send_destructive(self._cluster, "delete", stream)
        except FreshetError as error:
            if error.code not in _ABSENT:
                raise

    def _handles(self, options: ProducerOptions) -> ProcessLocal[ProducerHandle]:
        return ProcessLocal(lambda: ProducerHandle(self._producers.get(), options))

    def _worker(
        self,
        prefix: str,
        group: str,
        name: str | None,
        lease: int,
        options: ChangeOptions,
    ) -> GroupWorker:
        worker = GroupWorker(self._cluster, prefix, group, name, lease, options)
        # The client may be closed before the event loop has closed the worker's generator.
        self._on_close.get().push_async_callback(worker.leave)
        return worker

    async def _list_pages(self, prefix: str) -> AsyncGenerator[Iterable[ListedStream], None]:
        after = ""
        while after is not None:
            path = f"/v1/streams?{urlencode({'prefix': prefix, 'after': after})}"
            page = await self._cluster.call_with_retries(Request("GET", path))
            yield map(decode_listed, page["streams"])
            after = page["next_after"]


async def _iterate(values: Iterable[Any]) -> AsyncGenerator[Any, None]:
    for value in values:
        yield value


async def _unpack(
    deliveries: AsyncGenerator[Delivery, None], on_end: OnEnd | None = None
) -> AsyncGenerator[Record, None]:
    async with aclosing(deliveries):
        async for delivery in deliveries:
            for record in delivery.unpack(on_end):
                yield record
