"""The client for plain Python: the asyncio client, run on a thread of its own.

Records are encoded on the caller's thread, and are read a page at a time, so that no thread waits
for the other over a single record. The methods are documented at `AsyncFreshet` and `AsyncProducer`.
"""

import atexit
import multiprocessing.util
import threading
from collections.abc import Callable, Generator, Iterable, Sequence
from concurrent.futures import Future
from functools import partial
from typing import Any, Self, Unpack

import httpx

from . import _tail, _timing
from ._client import AsyncFreshet
from ._cluster import Token
from ._dispatcher import Dispatcher, ProducerOptions
from ._exit import flush_at_exit
from ._feed import Change, ChangeOptions, RepeatFilter, feed_events
from ._loop_thread import LoopThread
from ._process import ProcessLocal
from ._receipt import Receipt
from ._records import Headers, ListedStream, Record, StreamInfo, StreamSettings
from ._stream_queue import QueuedRecord, RecordSequence
from ._tail import OnEnd, Start, TailSources
from ._work import Work
from ._worker import Progress


class Producer:
    """Appends records to any number of streams, each once and in order. Threads may share it."""

    def __init__(
        self, threads: ProcessLocal[LoopThread], dispatchers: ProcessLocal[Dispatcher]
    ) -> None:
        self._threads = threads
        self._dispatchers = dispatchers

    @property
    def _thread(self) -> LoopThread:
        return self._threads.get()

    @property
    def _dispatcher(self) -> Dispatcher:
        return self._dispatchers.get()

    def append(self, stream: str, value: Any, *, headers: Headers | None = None) -> Future[int]:
        """Queues a record. The future gives its number once it is durable."""
        receipt = Receipt(self._thread)
        on_settled = partial(self._dispatcher.resolve, threading.current_thread(), receipt)
        self._enqueue(self._dispatcher.encode(stream, value, headers, on_settled))
        return receipt

    def append_all(
        self, stream: str, values: Iterable[Any], *, headers: Headers | None = None
    ) -> None:
        self._thread.check_may_wait()
        sequence = RecordSequence()
        for value in values:
            if sequence.failure:
                break
            self._enqueue(
                self._dispatcher.encode(stream, value, headers, sequence.on_settled), sequence
            )
        self._thread.run(self._dispatcher.finish(sequence))

    def flush(self) -> None:
        self._thread.run(self._dispatcher.flush(threading.current_thread()))

    def _enqueue(self, record: QueuedRecord, sequence: RecordSequence | None = None) -> None:
        thread = self._thread
        dispatcher = self._dispatcher
        if thread.is_current():
            # A future's callback cannot wait for room, which only its own thread would make.
            dispatcher.reserve(record)
        else:
            while not dispatcher.try_reserve(record):
                thread.run(dispatcher.wait_for_room())
        thread.call_soon(dispatcher.enqueue, record, sequence)


class Freshet:
    """A client for one cluster, which threads may share. Use it with `with`, or call `close`."""

    def __init__(
        self,
        url: str | Sequence[str],
        *,
        token: Token | None = None,
        patience: float = _timing.DEFAULT_PATIENCE,
        transport: httpx.AsyncBaseTransport | None = None,
    ) -> None:
        self._client = AsyncFreshet(url, token=token, patience=patience, transport=transport)
        self._threads = ProcessLocal(partial(LoopThread, self._client.aclose))
        # The thread is a daemon, so without this the end of the program would drop queued records.
        self._close_at_exit = atexit.register(partial(flush_at_exit, self.close))

    @property
    def _thread(self) -> LoopThread:
        return self._threads.get()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Flushes the client's producers, makes its workers leave, and closes its connections."""
        if not self._threads.is_made():
            return
        try:
            self._thread.close()
        finally:
            # If this call was interrupted, the exit still has to wait for the flush.
            if self._thread.is_finished:
                atexit.unregister(self._close_at_exit)

    def producer(self, **options: Unpack[ProducerOptions]) -> Producer:
        return Producer(self._threads, ProcessLocal(partial(self._dispatcher, options)))

    def _dispatcher(self, options: ProducerOptions) -> Dispatcher:
        dispatcher = self._client._dispatcher(options)
        thread = self._thread

        def flush() -> None:
            if thread.is_closed:
                thread.close()
            else:
                thread.run(dispatcher.flush())

        # A child of `multiprocessing` ends without `atexit`, but runs these.
        if multiprocessing.parent_process():
            multiprocessing.util.Finalize(None, flush_at_exit, args=[flush], exitpriority=0)
        return dispatcher

    def create(self, stream: str, **settings: Unpack[StreamSettings]) -> StreamInfo:
        return self._thread.run(self._client.create(stream, **settings))

    def fork(self, stream: str, *, source: str, before: int | None = None) -> None:
        self._thread.run(self._client.fork(stream, source=source, before=before))

    def info(self, stream: str) -> StreamInfo:
        return self._thread.run(self._client.info(stream))

    def list(self, prefix: str = "") -> Generator[ListedStream, None, None]:
        for page in self._thread.iterate(self._client._list_pages(prefix)):
            yield from page

    def read(self, stream: str, **start: Unpack[Start]) -> Generator[Record, None, None]:
        for delivery in self._thread.iterate(_tail.read(self._client._cluster, stream, start)):
            yield from delivery.unpack()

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
        events = feed_events(self._client._cluster, prefix, options, RepeatFilter(), live)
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
        worker: str | None = None,
        lease: int = _timing.DEFAULT_LEASE,
        **options: Unpack[ChangeOptions],
    ) -> Work:
        join = partial(self._client._worker, prefix, group, worker, lease, options, Progress())
        return Work(self._threads, join)

    def close_stream(self, stream: str) -> None:
        self._thread.run(self._client.close_stream(stream))

    def trim(self, stream: str, *, before: int) -> None:
        self._thread.run(self._client.trim(stream, before=before))

    def delete(self, stream: str) -> None:
        self._thread.run(self._client.delete(stream))
