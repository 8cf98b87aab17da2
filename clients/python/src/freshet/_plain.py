"""The client for plain Python: the asyncio client, run on a thread of its own.

Records are encoded on the caller's thread, and are read a page at a time, so that no thread waits
for the other over a single record. The methods are documented at `AsyncFreshet` and `AsyncProducer`.
"""

import asyncio
import atexit
import inspect
import multiprocessing.util
from collections.abc import Callable, Collection, Generator, Iterable, Sequence
from concurrent.futures import Future
from contextlib import ExitStack, suppress
from functools import partial
from typing import Any, Self, Unpack

import httpx

from . import _tail, _timing, _view
from ._batch_items import BatchItem, BatchResult
from ._client import AsyncFreshet
from ._cluster import Token
from ._dispatcher import ProducerOptions
from ._erasure import Erased
from ._exit import register_at_exit, register_in_child
from ._feed import CHANGES_PER_SAVED_POSITION, Change, ChangeOptions, RepeatFilter, feed_events
from ._handle import ProducerHandle
from ._loop_thread import LoopThread
from ._operations import Appended, AppendOptions
from ._process import ProcessLocal
from ._read import Page, PageRange, ReadRange, read
from ._receipt import Receipt
from ._records import CreateOptions, Headers, Record, SettingsChange, StreamInfo
from ._stream_queue import QueuedRecord, RecordSequence
from ._tail import OnEnd, Start, TailSources
from ._view import ListOptions, ViewedStream
from ._work import Work, until_client_is_closed
from ._worker import DEFAULT_BATCH_RECORDS, BatchHandler, GroupStatus


class Producer:
    """Appends records to any number of streams, each once and in order. Threads may share it."""

    def __init__(
        self, threads: ProcessLocal[LoopThread], handles: ProcessLocal[ProducerHandle]
    ) -> None:
        self._threads = threads
        self._handles = handles

    @property
    def _thread(self) -> LoopThread:
        return self._threads.get()

    def append(self, stream: str, value: Any, *, headers: Headers | None = None) -> Future[int]:
        """Queues a record. The future gives its number once it is durable."""
        thread = self._threads.get()
        receipt = Receipt(thread)
        handle = self._handles.get()
        _enqueue(thread, handle, handle.encode(stream, value, headers, receipt.settle_soon))
        return receipt

    def append_all(
        self, stream: str, values: Iterable[Any], *, headers: Headers | None = None
    ) -> None:
        thread = self._threads.get()
        handle = self._handles.get()
        thread.check_may_wait()
        sequence = RecordSequence()
        with ExitStack() as at_end:
            if not isinstance(values, Collection):
                at_end.callback(_end_wait, thread, handle, sequence)
                thread.run(handle.look_up(stream, sequence))
            for value in values:
                if sequence.failure:
                    break
                if not handle.is_empty_piece(value):
                    _enqueue(thread, handle, handle.encode(stream, value, headers), sequence)
        thread.run(handle.finish(sequence))
        handle.report_sequence(sequence)

    def flush(self) -> None:
        handle = self._handles.get()
        self._thread.run(handle.settle())
        self._thread.callbacks.catch_up(_timing.CALLBACK_PATIENCE)
        handle.report_all()


def _end_wait(thread: LoopThread, handle: ProducerHandle, sequence: RecordSequence) -> None:
    # A client that has been closed has ended the wait itself.
    with suppress(RuntimeError):
        thread.call_soon(handle.end_wait, sequence)


def _enqueue(
    thread: LoopThread,
    handle: ProducerHandle,
    record: QueuedRecord,
    sequence: RecordSequence | None = None,
) -> None:
    dispatcher = handle.dispatcher
    if thread.is_current():
        # A future's callback cannot wait, so its record goes into the buffer even if that is full.
        thread.call_soon(dispatcher.reserve, record)
    else:
        thread.callbacks.wait_for_room()
        while not dispatcher.try_reserve(record):
            thread.run(dispatcher.wait_for_room())
    thread.call_soon(handle.enqueue, record, sequence)


class Claim:
    """A producer for one stream, until that is claimed again."""

    def __init__(self, info: StreamInfo, epoch: int, producer: Producer) -> None:
        self.info = info
        self.epoch = epoch
        self._producer = producer

    def append(self, value: Any, *, headers: Headers | None = None) -> Future[int]:
        return self._producer.append(self.info.name, value, headers=headers)

    def append_all(self, values: Iterable[Any], *, headers: Headers | None = None) -> None:
        self._producer.append_all(self.info.name, values, headers=headers)

    def flush(self) -> None:
        self._producer.flush()


class Freshet:
    """A client for one cluster, which threads may share. Use it with `with`, or call `close`."""

    def __init__(
        self,
        url: str | Sequence[str],
        *,
        token: Token | None = None,
        patience: float = _timing.DEFAULT_PATIENCE,
        transport: httpx.AsyncBaseTransport | None = None,
        direct: bool = True,
    ) -> None:
        self._client = AsyncFreshet(
            url, token=token, patience=patience, transport=transport, direct=direct
        )
        # Whichever thread makes a producer, it runs on the client's own.
        self._client._thread = lambda: 0
        self._threads = ProcessLocal(self._start_thread)
        close = partial(self._close, _timing.CALLBACK_PATIENCE_AT_EXIT)
        # The thread is a daemon, so without this the end of the program would drop queued records.
        self._close_at_exit = register_at_exit(close)
        multiprocessing.util.register_after_fork(self, Freshet._begin_child)

    def _start_thread(self) -> LoopThread:
        thread = LoopThread(self._client.aclose)
        if multiprocessing.parent_process():
            self._flush_when_child_ends(thread)
        return thread

    def _begin_child(self) -> None:
        """A child of a fork server imports its module, and so may make a client, before it begins."""
        if self._threads.is_made():
            self._flush_when_child_ends(self._thread)

    def _flush_when_child_ends(self, thread: LoopThread) -> None:
        def flush() -> None:
            try:
                if thread.is_closed:
                    thread.close()
                else:
                    thread.run(self._client._producers.get().flush())
            finally:
                thread.callbacks.catch_up(_timing.CALLBACK_PATIENCE_AT_EXIT)

        register_in_child(flush)

    @property
    def _thread(self) -> LoopThread:
        return self._threads.get()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Flushes the client's producers, makes its workers leave, and closes its connections."""
        self._close(_timing.CALLBACK_PATIENCE)

    def _close(self, callback_patience: float) -> None:
        if not self._threads.is_made():
            return
        try:
            self._thread.close(callback_patience)
        finally:
            # If this call was interrupted, the exit still has to wait for the flush.
            if self._thread.is_finished:
                atexit.unregister(self._close_at_exit)

    def producer(self, **options: Unpack[ProducerOptions]) -> Producer:
        return Producer(self._threads, self._client._handles(options))

    def create(self, stream: str, **settings: Unpack[CreateOptions]) -> StreamInfo:
        return self._thread.run(self._client.create(stream, **settings))

    def configure(self, stream: str, **change: Unpack[SettingsChange]) -> StreamInfo:
        return self._thread.run(self._client.configure(stream, **change))

    def append(
        self, stream: str, records: Sequence[Any], **options: Unpack[AppendOptions]
    ) -> Appended:
        return self._thread.run(self._client.append(stream, records, **options))

    def claim(self, stream: str, **options: Unpack[ProducerOptions]) -> Claim:
        held = self._thread.run(self._client.claim(stream, **options))
        return Claim(held.info, held.epoch, Producer(self._threads, held._handles))

    def batch(self, items: Iterable[BatchItem]) -> Sequence[BatchResult]:
        # The items may come from a generator that calls the client, which its loop cannot.
        return self._thread.run(self._client.batch(tuple(items)))

    def fork(self, stream: str, *, source: str, before: int | str | None = None) -> None:
        self._thread.run(self._client.fork(stream, source=source, before=before))

    def info(self, stream: str) -> StreamInfo:
        return self._thread.run(self._client.info(stream))

    def park(self, prefix: str, change: Change, *, group: str, reason: object = "") -> None:
        self._thread.run(self._client.park(prefix, change, group=group, reason=reason))

    def group_status(self, prefix: str, *, group: str) -> GroupStatus:
        return self._thread.run(self._client.group_status(prefix, group=group))

    def latest(
        self, prefix: str, *, limit: int = 1000, **options: Unpack[ListOptions]
    ) -> Sequence[ViewedStream]:
        return self._thread.run(self._client.latest(prefix, limit=limit, **options))

    def watch(
        self, prefix: str, *, limit: int = 1000, **options: Unpack[ListOptions]
    ) -> Generator[Sequence[ViewedStream], None, None]:
        return self._thread.iterate(self._client.watch(prefix, limit=limit, **options))

    def list(
        self, prefix: str = "", **options: Unpack[ListOptions]
    ) -> Generator[ViewedStream, None, None]:
        for page in self._thread.iterate(_view.pages(self._client._cluster, prefix, options)):
            yield from page

    def read(self, stream: str, **wanted: Unpack[ReadRange]) -> Generator[Record, None, None]:
        for delivery in self._thread.iterate(read(self._client._executors.get(), stream, wanted)):
            yield from delivery.unpack()

    def page(self, stream: str, **wanted: Unpack[PageRange]) -> Page:
        return self._thread.run(self._client.page(stream, **wanted))

    def tail(
        self, streams: TailSources, *, on_end: OnEnd | None = None, **start: Unpack[Start]
    ) -> Generator[Record, None, None]:
        for delivery in self._thread.iterate(_tail.tail(self._client._cluster, streams, start)):
            yield from delivery.unpack(on_end)

    def feed(
        self,
        prefix: str,
        *,
        live: bool = True,
        on_position: Callable[[str], object] | None = None,
        **options: Unpack[ChangeOptions],
    ) -> Generator[Change, None, None]:
        limit = CHANGES_PER_SAVED_POSITION if on_position else None
        events = feed_events(
            self._client._cluster, prefix, _off_the_loop(options), RepeatFilter(), limit, live
        )
        for event in self._thread.iterate(events):
            if isinstance(event, Change):
                yield event
            elif on_position:
                on_position(event)

    def work(
        self,
        prefix: str,
        *,
        group: str,
        auto_commit: bool | None = None,
        worker: str | None = None,
        lease: int = _timing.DEFAULT_LEASE,
        **options: Unpack[ChangeOptions],
    ) -> Work:
        join = partial(self._client._worker, prefix, group, worker, lease, _off_the_loop(options))
        return Work(self._threads, join, auto_commit)

    def work_in_batches(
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
        member = self._client._worker(prefix, group, worker, lease, _off_the_loop(options))
        for batch in until_client_is_closed(self._thread, member.batches(max_records, linger)):
            if inspect.isawaitable(handle(batch)):
                raise TypeError("give a plain function, or use AsyncFreshet")

    def close_stream(self, stream: str) -> None:
        self._thread.run(self._client.close_stream(stream))

    def trim(self, stream: str, *, before: int | str) -> None:
        self._thread.run(self._client.trim(stream, before=before))

    def delete(self, stream: str) -> None:
        self._thread.run(self._client.delete(stream))

    def erase(self, stream: str) -> Erased:
        return self._thread.run(self._client.erase(stream))

    def erase_prefix(self, prefix: str) -> Erased:
        return self._thread.run(self._client.erase_prefix(prefix))


def _off_the_loop(options: ChangeOptions) -> ChangeOptions:
    """Gives each handler a thread of its own, from which it can call the client."""
    if handler := options.get("on_deletions_forgotten"):
        options = {**options, "on_deletions_forgotten": partial(asyncio.to_thread, handler)}
    if on_meta := options.get("on_meta"):
        options = {**options, "on_meta": lambda change: asyncio.to_thread(on_meta, change)}
    return options
