"""What producers share: a queue for each stream, and the batch calls that send those.

It has a window of calls in flight, like Kafka's `max.in.flight.requests.per.connection`. Records
stay in their streams' queues until a call has room. So the longer a node takes, the more streams
share a call and the more records share an append.
"""

import asyncio
import json
import re
import secrets
import threading
from collections import OrderedDict
from collections.abc import Coroutine
from dataclasses import replace
from time import monotonic
from typing import Any

from . import _timing
from ._batch import Attempts, Item, send_batch
from ._cluster import Cluster
from ._error import FreshetError
from ._records import Headers, StreamSettings, check_name, encode_record, encode_settings
from ._stream_queue import Append, OnSettled, Outcome, QueuedRecord, StreamQueue

# The items and the bytes at which a call is full. Several small calls use more of a node's cores.
_CALL_ITEMS = 1024
_CALL_BYTES = 1 << 20
# The narrowest window. With a second call in flight, a node has work while one awaits the store.
_MIN_WINDOW = 2
# The memory charged for a queued record besides its body.
_RECORD_OVERHEAD_BYTES = 1024

# An item of a call: its stream's queue, its append unless it is the opening, and its JSON.
_CallItem = tuple[StreamQueue, Append | None, Item]


class ProducerOptions(StreamSettings, total=False):
    """The settings other than `content_type` are for the streams that the producer creates."""

    # Saves the caller from creating each stream first; that was not measured. Off because a wrong
    # name would make a stream. Turn it on if the writer is the first to know of a stream. See
    # `journal/bug-46-retry-undid-an-erasure.md`.
    create: bool
    """Create a stream before its first record, if it does not exist."""
    linger: float
    """How many seconds a record waits for others to share its call: 0.005 by default."""
    max_in_flight: int
    """The most calls in flight: 32 by default."""
    slow_call: float
    """A call that takes more seconds than this halves the calls in flight: 0.5 by default."""
    buffer_bytes: int
    """How much may be unacknowledged before `append` waits: 64 MiB by default."""


def _share_of(record: QueuedRecord) -> int:
    return record.size + _RECORD_OVERHEAD_BYTES


class Dispatcher:
    """Any thread may call `encode` and `try_reserve`. All else runs on the event loop."""

    def __init__(self, cluster: Cluster, options: ProducerOptions, busy: set["Dispatcher"]) -> None:
        """The dispatcher keeps itself in `busy` while it has unsettled records."""
        if unknown := options.keys() - ProducerOptions.__optional_keys__:
            raise TypeError(f"a producer has no option {unknown.pop()}")
        self._cluster = cluster
        self._options = options
        self._busy = busy
        content_type = options.get("content_type", "application/json")
        self._is_json = bool(re.match(r"application/json\s*(;|$)", content_type, re.IGNORECASE))
        self._content_type_json = json.dumps(content_type)
        self._settings = encode_settings(options)
        self._id = secrets.token_hex(10)
        self._last_epoch = 0
        self._queues: dict[str, StreamQueue] = {}
        # The queues that may have something to send, in the order of their turns.
        self._due: OrderedDict[StreamQueue, None] = OrderedDict()
        self.unsettled: set[QueuedRecord] = set()
        # The buffer's free room is the difference of two counters, so that the loop needs no lock.
        # The first is the loop's: the buffer's size, and all that the loop has freed or taken since.
        self._granted_bytes = max(options.get("buffer_bytes", 64 << 20), 1)
        self._bytes_taken_by_threads = 0
        self._taking = threading.RLock()
        self._max_window = max(options.get("max_in_flight", 32), 1)
        self._window = self._max_window
        self._calls_in_flight = 0
        self._is_lingering = False
        self._tasks: set[asyncio.Task[None]] = set()
        self._call_finished = asyncio.Event()

    def encode(
        self, stream: str, value: Any, headers: Headers | None, on_settled: OnSettled
    ) -> QueuedRecord:
        check_name(stream)
        return QueuedRecord(stream, *encode_record(value, self._is_json, headers), on_settled)

    def try_reserve(self, record: QueuedRecord) -> bool:
        """Takes the record's share of the buffer for another thread, unless that is full."""
        share = _share_of(record)
        with self._taking:
            if self._is_full():
                return False
            self._bytes_taken_by_threads += share
            return True

    def reserve(self, record: QueuedRecord) -> None:
        """Takes the record's share of the buffer, even if that is full."""
        self._granted_bytes -= _share_of(record)

    def _is_full(self) -> bool:
        return self._bytes_taken_by_threads >= self._granted_bytes

    async def wait_for_room(self) -> None:
        while self._is_full():
            await self._call_finished.wait()

    def refuse(self, record: QueuedRecord, error: FreshetError) -> None:
        """Fails a record that has its share of the buffer, and is in no queue."""
        self._settle(record, error)
        self._wake_waiters()

    def enqueue(self, record: QueuedRecord) -> None:
        """Queues a record that has its share of the buffer."""
        queue = self._queues.get(record.stream)
        if queue is None:
            self._last_epoch += 1
            queue = self._queues[record.stream] = StreamQueue(record.stream, self._last_epoch)
        self.unsettled.add(record)
        self._busy.add(self)
        for refused, error in queue.push(record):
            self._settle(refused, error)
            self._wake_waiters()
        self._due[queue] = None
        if not self._is_lingering:
            self._is_lingering = True
            self._spawn(self._linger())

    async def wait_for(self, records: set[QueuedRecord]) -> None:
        """Waits until those that are in `records` now are settled."""
        while records := records & self.unsettled:
            await self._call_finished.wait()

    def _settle(self, record: QueuedRecord, outcome: Outcome) -> None:
        self._granted_bytes += _share_of(record)
        self.unsettled.discard(record)
        if not self.unsettled:
            self._busy.discard(self)
        record.on_settled(record, outcome)

    def _wake_waiters(self) -> None:
        self._call_finished.set()
        self._call_finished.clear()

    def _spawn(self, work: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._reap)

    def _reap(self, task: asyncio.Task[None]) -> None:
        """Fails every record if a task has not run to its end, as when the event loop stops first."""
        self._tasks.discard(task)
        cause = "it was not flushed" if task.cancelled() else task.exception()
        if cause is None:
            return
        error = FreshetError("unknown", f"the producer was interrupted: {cause!r}")
        while self._queues:
            for record in self._queues.popitem()[1].drain():
                self._settle(record, error)
        self._is_lingering = False
        self._wake_waiters()

    async def _linger(self) -> None:
        await asyncio.sleep(self._options.get("linger", _timing.DEFAULT_LINGER))
        self._is_lingering = False
        self._fill_window()

    def _fill_window(self) -> None:
        while self._calls_in_flight < self._window and (items := self._next_call()):
            self._calls_in_flight += 1
            self._spawn(self._send(items))

    def _next_call(self) -> list[_CallItem]:
        """Takes an item from each stream in turn, until they make a full call."""
        items: list[_CallItem] = []
        size = 0
        while self._due and len(items) < _CALL_ITEMS and size < _CALL_BYTES:
            queue, _ = self._due.popitem(last=False)
            append = queue.next_append()
            item: Item
            if append:
                item = self._encode_append(queue, append)
            elif queue.begin_opening():
                item = self._opening(queue)
            else:
                continue
            self._due[queue] = None
            items.append((queue, append, item))
            size += len(item if append else queue.stream)
        return items

    def _opening(self, queue: StreamQueue) -> Item:
        if self._options.get("create") and not queue.continues_sequence:
            return {"create": {"stream": queue.stream, **self._settings}}
        return {"look_up": {"stream": queue.stream}}

    def _encode_append(self, queue: StreamQueue, append: Append) -> str:
        producer = f'{{"id":"{self._id}","epoch":{queue.epoch},"seq":{append.counter}}}'
        bodies = ",".join(record.json for record in append.records)
        headers = ""
        if any(record.headers_json for record in append.records):
            objects = ",".join(record.headers_json or "null" for record in append.records)
            headers = f'"headers":[{objects}],'
        condition = f'"last_deletion":{json.dumps(queue.last_deletion)},'
        return (
            f'{{"append":{{"stream":{json.dumps(queue.stream)},"producer":{producer},{headers}'
            f'"{"records" if self._is_json else "base64"}":[{bodies}],{condition}'
            f'"content_type":{self._content_type_json}}}}}'
        )

    async def _send_apart_if_rejected(self, items: list[_CallItem]) -> list[Attempts]:
        """A node rejects a whole call for one record's size or name. Then each stream gets its own."""
        bodies = [item for *_, item in items]
        results = await send_batch(self._cluster, bodies, "idempotent")
        rejected: dict[StreamQueue, list[int]] = {}
        for place, (queue, *_) in enumerate(items):
            last = results[place].last
            if isinstance(last, FreshetError) and last.code in ("invalid", "forbidden"):
                rejected.setdefault(queue, []).append(place)

        async def send_again(places: list[int]) -> None:
            own = [bodies[place] for place in places]
            for place, again in zip(places, await send_batch(self._cluster, own, "idempotent")):
                results[place] = replace(again, in_doubt=again.in_doubt or results[place].in_doubt)

        if len(rejected) > 1:
            await asyncio.gather(*map(send_again, rejected.values()))
        return results

    async def _send(self, items: list[_CallItem]) -> None:
        sent_at = monotonic()
        try:
            results = await self._send_apart_if_rejected(items)
        finally:
            self._calls_in_flight -= 1
        for (queue, append, _), result in zip(items, results):
            settled = queue.finish(append, result) if append else queue.finish_opening(result)
            for record, outcome in settled:
                self._settle(record, outcome)
            if not queue.is_empty:
                self._due[queue] = None
            elif self._queues.get(queue.stream) is queue:
                del self._queues[queue.stream]

        # The window follows the latency by additive increase and multiplicative decrease, like TCP's.
        was_slow = monotonic() - sent_at > self._options.get("slow_call", _timing.DEFAULT_SLOW_CALL)
        window = self._window // 2 if was_slow else self._window + 1
        self._window = min(max(window, _MIN_WINDOW), self._max_window)
        self._fill_window()
        self._wake_waiters()
