"""The client for asyncio, which is also what the plain client runs."""

import asyncio
import inspect
import threading
from collections.abc import AsyncGenerator, AsyncIterable, Callable, Iterable, Sequence
from contextlib import AsyncExitStack, ExitStack, aclosing
from functools import partial
from typing import Any, Self, Unpack

import httpx

from . import _tail, _timing, _view
from ._batch import last_deletion_of
from ._batch_items import BatchItem, BatchResult, to_operation
from ._cluster import LAST_DELETION_HEADER, Cluster, Request, Token
from ._dispatcher import ProducerOptions
from ._erasure import Erased, erase, erase_prefix
from ._error import FreshetError
from ._executor import Executor
from ._feed import CHANGES_PER_SAVED_POSITION, Change, ChangeOptions, RepeatFilter, feed_events
from ._handle import ProducerHandle, SharedProducerState
from ._operations import (
    Appended,
    AppendOptions,
    AtomicAppend,
    Configure,
    Create,
    Destructive,
    Inspect,
    TakeOver,
)
from ._process import ProcessLocal, current_process
from ._read import Page, PageRange, ReadPage, ReadRange, read
from ._records import (
    ANY_STREAM,
    CreateOptions,
    Headers,
    Record,
    SettingsChange,
    StreamInfo,
    StreamSettings,
    check_options,
    offset_at,
    stream_path,
)
from ._stream_queue import Outcome, QueuedRecord, RecordSequence
from ._tail import Delivery, OnEnd, Start, TailSources
from ._view import ListOptions, ViewedStream
from ._work import AsyncWork
from ._worker import (
    DEFAULT_BATCH_RECORDS,
    BatchHandler,
    GroupStatus,
    GroupWorker,
    group_status,
    park,
)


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
        with ExitStack() as at_end:
            if isinstance(values, AsyncIterable):
                at_end.callback(handle.end_wait, sequence)
                # No value waits for the look-up, since a later append or flush would pass it.
                at_end.callback(asyncio.create_task(handle.look_up(stream, sequence)).cancel)
            else:
                values = _iterate(values)
            async for value in values:
                if sequence.failure:
                    break
                if not handle.is_empty_piece(value):
                    await _enqueue(handle, handle.encode(stream, value, headers), sequence)
        await handle.finish(sequence)
        handle.report_sequence(sequence)

    async def flush(self) -> None:
        """Waits until this producer's records so far are settled. It raises if any has ever failed."""
        handle = self._handles.get()
        await handle.settle()
        handle.report_all()


class AsyncClaim:
    """A producer for one stream. Once that is claimed again, its appends fail with `stale_producer`.

    After any failure it stores nothing more: claim the stream again, and go on from what it holds.
    """

    def __init__(self, info: StreamInfo, epoch: int, handles: ProcessLocal[ProducerHandle]) -> None:
        self.info = info
        """The stream as of the claim. No earlier holder has a record at `info.next` or beyond."""
        self.epoch = epoch
        """It is higher than that of every earlier claim of the stream."""
        self._handles = handles
        self._producer = AsyncProducer(handles)

    async def append(self, value: Any, *, headers: Headers | None = None) -> asyncio.Future[int]:
        return await self._producer.append(self.info.name, value, headers=headers)

    async def append_all(
        self, values: Iterable[Any] | AsyncIterable[Any], *, headers: Headers | None = None
    ) -> None:
        await self._producer.append_all(self.info.name, values, headers=headers)

    async def flush(self) -> None:
        await self._producer.flush()


async def _enqueue(
    handle: ProducerHandle, record: QueuedRecord, sequence: RecordSequence | None = None
) -> None:
    if handle.dispatcher.is_full():
        await handle.dispatcher.wait_for_room()
    with handle.dispatcher.changing_loop:
        handle.dispatcher.check_loop()
        handle.dispatcher.reserve(record)
        handle.enqueue(record, sequence)


def _resolve(receipt: asyncio.Future[int], outcome: Outcome) -> None:
    if receipt.cancelled() or receipt.get_loop().is_closed():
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
    With `direct`, a call goes straight to its stream's owner, where that is within reach.

    After `fork()` the child has connections and producer IDs of its own, and each event loop has
    its own connections. That cannot be so for a `transport` that has been used, so then calls raise.
    """

    def __init__(
        self,
        url: str | Sequence[str],
        *,
        token: Token | None = None,
        patience: float = _timing.DEFAULT_PATIENCE,
        transport: httpx.AsyncBaseTransport | None = None,
        direct: bool = True,
    ) -> None:
        self._cluster = Cluster(url, token, patience, transport, direct)
        self._executors = ProcessLocal(partial(Executor, self._cluster, self._note_deletion))
        self._on_close: ProcessLocal[AsyncExitStack] = ProcessLocal(AsyncExitStack)
        self._producers = ProcessLocal(partial(SharedProducerState, self._cluster))
        # Tells apart the threads whose event loops may run producers at the same time.
        self._thread: Callable[[], int] = threading.get_ident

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

    async def create(self, stream: str, **settings: Unpack[CreateOptions]) -> StreamInfo:
        """Creates a stream. It is no error if the stream exists with the same settings."""
        return await self._executors.get().one(Create(stream, settings))

    async def configure(self, stream: str, **change: Unpack[SettingsChange]) -> StreamInfo:
        """Changes a stream's expiry, retention or metadata. A setting needs the right to trim."""
        return await self._executors.get().one(Configure(stream, change))

    async def append(
        self, stream: str, records: Sequence[Any], **options: Unpack[AppendOptions]
    ) -> Appended:
        """Stores a list of records together or not at all, and once, however often it has to try.

        With `if_next` it stores them only if the stream ends there. For many records without a
        condition, a producer is far cheaper.
        """
        return await self._executors.get().one(AtomicAppend(stream, records, options))

    async def claim(self, stream: str, **options: Unpack[ProducerOptions]) -> AsyncClaim:
        """Makes the caller the stream's one writer: the appends of every earlier claim are refused.

        Appends without a claim are not. With `create`, a stream that is missing is made first.
        """
        check_options("a claim", options, ProducerOptions.__optional_keys__)
        executor = self._executors.get()
        tuning: Any = dict(options)
        settings: Any = {
            it: tuning.pop(it) for it in StreamSettings.__optional_keys__ & set(options)
        }
        may_create = tuning.pop("create", False)
        try:
            info, opening = await executor.one(TakeOver(stream))
        except FreshetError as error:
            if not may_create or error.code != "not_found":
                raise
            [made] = await executor.all([Create(stream, settings)])
            # A stream that a rival has just made with other settings will do.
            if isinstance(made, FreshetError) and made.code != "exists":
                raise made from None
            info, opening = await executor.one(TakeOver(stream))
        holder = current_process()

        def handle() -> ProducerHandle:
            if current_process() != holder:
                raise RuntimeError("this claim was made before fork(); claim the stream again")
            made = ProducerHandle(
                self._producers.get(), tuning | {"content_type": info.content_type}, self._thread()
            )
            made.claimed = made.dispatcher.claimed_queue(stream, opening)
            return made

        return AsyncClaim(info, opening.epoch, ProcessLocal(handle))

    async def batch(self, items: Iterable[BatchItem]) -> Sequence[BatchResult]:
        """Does many items in few calls, and returns each one's result or its error, in order.

        An item is such as `{"append": {"stream": "orders/1", "records": [1], "if_next": 0}}`. Nothing
        is atomic. One stream's items are done in order, and none behind a change that ends `unknown`.
        """
        return await self._executors.get().all([to_operation(item) for item in items])

    async def fork(self, stream: str, *, source: str, before: int | str | None = None) -> None:
        """Creates a stream that begins with the records of `source`, or those `before` a position.

        That is a `next_offset` or a record's number.
        No record is copied. It is no error if the same fork exists.
        """
        headers = {
            "stream-forked-from": stream_path(source),
            LAST_DELETION_HEADER: await last_deletion_of(self._cluster, stream),
        }
        if before is not None:
            headers["stream-fork-offset"] = (
                before if isinstance(before, str) else offset_at(before, ANY_STREAM)
            )
        request = Request("PUT", stream_path(stream), headers=headers, effect="idempotent")
        await self._cluster.call_with_retries(request)

    async def info(self, stream: str) -> StreamInfo:
        return await self._executors.get().one(Inspect(stream))

    async def park(self, prefix: str, change: Change, *, group: str, reason: object = "") -> None:
        """Sets aside a change that a worker of `group` keeps failing at, so that it can go on.

        `freshet group parked` shows the first 256 bytes of the `reason`, such as an exception, and
        `freshet group retry` gives the change to the workers again.
        """
        await park(self._cluster, prefix, change, group, reason)

    async def group_status(self, prefix: str, *, group: str) -> GroupStatus:
        """How far behind the workers of `group` are, which follow `prefix`."""
        return await group_status(self._cluster, prefix, group)

    async def latest(
        self, prefix: str, *, limit: int = 1000, **options: Unpack[ListOptions]
    ) -> Sequence[ViewedStream]:
        """The streams under `prefix` that have changed last, newest first. It may have 20,000."""
        return await _view.latest(self._cluster, prefix, limit, options)

    def watch(
        self, prefix: str, *, limit: int = 1000, **options: Unpack[ListOptions]
    ) -> AsyncGenerator[Sequence[ViewedStream], None]:
        """Yields what `latest` gives: at once, and again whenever it differs.

        The prefix must end in `/` or `:`. It goes on through another node when one fails.
        """
        return _view.watch(self._cluster, prefix, limit, options)

    async def list(
        self, prefix: str = "", **options: Unpack[ListOptions]
    ) -> AsyncGenerator[ViewedStream, None]:
        """Yields the streams whose names begin with `prefix`, in the order of their names."""
        async for page in _view.pages(self._cluster, prefix, options):
            for stream in page:
                yield stream

    def read(self, stream: str, **wanted: Unpack[ReadRange]) -> AsyncGenerator[Record, None]:
        """Yields a range's records, newest first if `backwards`. By default it ends when caught up."""
        return _unpack(read(self._executors.get(), stream, wanted))

    async def page(self, stream: str, **wanted: Unpack[PageRange]) -> Page:
        """Reads one page of a range, in one request: its oldest part, or its newest if `backwards`."""
        return await self._executors.get().one(ReadPage(stream, wanted))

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
        await self._executors.get().one(Destructive("close", stream))

    async def trim(self, stream: str, *, before: int | str) -> None:
        """Drops the records `before` a `next_offset`, or a record's number."""
        await self._executors.get().one(Destructive("trim", stream, before=before))

    async def delete(self, stream: str) -> None:
        """Deletes a stream. It is no error if there is none."""
        await self._executors.get().one(Destructive("delete", stream))

    async def erase(self, stream: str) -> Erased:
        """Deletes a stream together with its forks, and theirs, whatever their names."""
        erased = await erase(self._cluster, stream)
        self._note_deletion(stream)
        return erased

    async def erase_prefix(self, prefix: str) -> Erased:
        """Erases every stream under a prefix of whole segments. Stop their writers first."""
        erased = await erase_prefix(self._cluster, prefix)
        self._note_deletion(prefix, is_prefix=True)
        return erased

    def _note_deletion(self, name: str, is_prefix: bool = False) -> None:
        self._producers.get().note_deletion(name, is_prefix)

    def _handles(self, options: ProducerOptions) -> ProcessLocal[ProducerHandle]:
        return ProcessLocal(lambda: ProducerHandle(self._producers.get(), options, self._thread()))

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


async def _iterate(values: Iterable[Any]) -> AsyncGenerator[Any, None]:
    for value in values:
        yield value


async def _unpack(
    deliveries: AsyncGenerator[Delivery, None], on_end: OnEnd | None = None
) -> AsyncGenerator[Record, None]:
    async with aclosing(deliveries):
        async for delivery in deliveries:
            for record in delivery.records:
                yield record
            if inspect.isawaitable(reported := delivery.report_end(on_end)):
                await reported
