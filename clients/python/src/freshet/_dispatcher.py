"""What producers share: a queue for each stream, and the batch calls that send those.

It has a window of calls in flight, like Kafka's `max.in.flight.requests.per.connection`. Records
stay in their streams' queues until a call has room. So the longer a node takes, the more streams
share a call and the more records share an append.
"""

import asyncio
import secrets
import threading
from collections.abc import Callable, Coroutine
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from json.encoder import encode_basestring_ascii as quote
from time import monotonic
from typing import Any

from . import _timing
from ._batch import CALL_BYTES, CALL_ITEMS, Item, look_up, send_batch
from ._cluster import Cluster
from ._error import FreshetError
from ._lanes import Lane, Lanes
from ._openings import Openings
from ._records import StreamSettings, append_fields, is_json_type, join_records
from ._stream_queue import (
    Append,
    ClaimedOpening,
    FindRefusal,
    Outcome,
    QueueContext,
    QueuedRecord,
    StreamQueue,
)

# The items or the bytes from which a call is worth its cost, and so is not rationed.
_LARGE_CALL_ITEMS = 256
_LARGE_CALL_BYTES = 128 << 10
# Nor are the first calls in flight. With so few, answers come quickly, and any wait would show.
_FREE_CALLS = 3
# The narrowest window. With a second call in flight, a node has work while one awaits the store.
_MIN_WINDOW = 2
# The memory charged for a queued record besides its body.
_RECORD_OVERHEAD_BYTES = 1024


class ProducerOptions(StreamSettings, total=False):
    """The settings other than `content_type` are for the streams that the producer creates."""

    # Saves the caller from creating each stream first; that was not measured. Off because a wrong
    # name would make a stream. Turn it on if the writer is the first to know of a stream. See
    # `journal/bugs/bug-46-retry-undid-an-erasure.md`.
    create: bool
    """Create a stream with its first record, if it does not exist."""
    linger: float
    """How many seconds a record waits for others to share its call: 0.005 by default."""
    max_in_flight: int
    """The most calls in flight: 32 by default."""
    slow_call: float
    """A call that takes more seconds than this halves the calls in flight: 0.5 by default."""
    buffer_bytes: int
    """How much may be unacknowledged before `append` waits: 64 MiB by default. As much again may hold
    the names of the streams that were written lately."""


# An item of a call: its stream's queue, its append unless it is a look-up, and what is sent.
_CallItem = tuple[StreamQueue, Append | None, Item]


@dataclass(slots=True)
class _Call:
    items: list[_CallItem] = field(default_factory=list)
    size: int = 0


class Dispatcher:
    """Any thread may call `try_reserve`. All else runs on the event loop."""

    def __init__(self, cluster: Cluster, options: ProducerOptions, busy: set["Dispatcher"]) -> None:
        """The dispatcher keeps itself in `busy` while it has unsettled records."""
        if unknown := options.keys() - ProducerOptions.__optional_keys__:
            raise TypeError(f"a producer has no option {unknown.pop()}")
        self._cluster = cluster
        self._router = cluster.router
        self._busy = busy
        self.is_json = is_json_type(options)
        self._plain_fields = append_fields(options, creates=False)
        self._creating_fields = append_fields(options, creates=True)
        self._linger = options.get("linger", _timing.DEFAULT_LINGER)
        self._slow_call = options.get("slow_call", _timing.DEFAULT_SLOW_CALL)
        self._id = secrets.token_hex(10)
        # The queues that have records: each by its stream, or by itself if it is a claim's.
        self._queues: dict[str | StreamQueue, StreamQueue] = {}
        self._lanes = Lanes(self._linger)
        self.unsettled: set[QueuedRecord] = set()
        # The buffer's free room is the difference of two counters, so that the loop needs no lock.
        # The first is the loop's: the buffer's size, and all that the loop has freed or taken since.
        self._granted_bytes = max(options.get("buffer_bytes", 64 << 20), 1)
        self._bytes_taken_by_threads = 0
        self._taking = threading.RLock()
        openings = Openings(self._granted_bytes)
        self._context = QueueContext(bool(options.get("create")), openings, self._settle)
        self._max_window = max(options.get("max_in_flight", 32), 1)
        self._window = self._max_window
        self._calls_in_flight = 0
        self._is_lingering = False
        self._tasks: set[asyncio.Task[None]] = set()
        self._call_finished = asyncio.Event()
        # The event loop that has last given it a record, and the lock under which that changes.
        self.loop: asyncio.AbstractEventLoop | None = None
        self.changing_loop = threading.RLock()

    def check_loop(self) -> None:
        """Raises if another event loop is at work here. The work of a closed one has failed."""
        if self.loop is asyncio.get_running_loop():
            return
        with self.changing_loop:
            if self._has_work() and self.loop and self.loop.is_closed():
                self._fail_all("its event loop was closed")
            if self._has_work():
                raise RuntimeError(
                    "this producer has unsettled records in another event loop; "
                    "make a producer inside each job"
                )

    def is_stranded(self) -> bool:
        """Whether it has work in an event loop that has stopped, and may or may not run again."""
        loop = self.loop
        return self._has_work() and loop is not None and not loop.is_running()

    def _has_work(self) -> bool:
        return bool(self._tasks or self.unsettled)

    def try_reserve(self, record: QueuedRecord) -> bool:
        """Takes the record's share of the buffer for another thread, unless that is full."""
        with self._taking:
            if self.is_full():
                return False
            self._bytes_taken_by_threads += record.size + _RECORD_OVERHEAD_BYTES
            return True

    def reserve(self, record: QueuedRecord) -> None:
        """Takes the record's share of the buffer, even if that is full."""
        self._granted_bytes -= record.size + _RECORD_OVERHEAD_BYTES

    def is_full(self) -> bool:
        return self._bytes_taken_by_threads >= self._granted_bytes

    async def wait_for_room(self) -> None:
        while self.is_full():
            await self._await_call(self.is_full)

    def refuse(self, record: QueuedRecord, error: FreshetError) -> None:
        """Fails a record that has its share of the buffer, and is in no queue."""
        self._settle(record, error)
        self._wake_waiters()

    def claimed_queue(self, stream: str, claim: ClaimedOpening) -> StreamQueue:
        """The queue of a claim, which its holder keeps for as long as it writes."""
        return StreamQueue(stream, self._context, claim)

    def enqueue(
        self, record: QueuedRecord, claimed: StreamQueue | None, find_refusal: FindRefusal
    ) -> None:
        """Queues a record that has its share of the buffer."""
        if not self._is_lingering:
            self.loop = asyncio.get_running_loop()
            self._context.openings.age(monotonic())
            self._fill_window_after(self._linger)
        key = claimed or record.stream
        queue = self._queues.get(key)
        if queue is None:
            queue = self._queues[key] = claimed or StreamQueue(record.stream, self._context)
        self.unsettled.add(record)
        self._busy.add(self)
        if queue.after_deletion is not None:
            return queue.after_deletion.append((record, find_refusal))
        queue.push(record)
        if record not in self.unsettled:
            self._wake_waiters()
        self._review(queue)

    def note_deletion(self, name: str, is_prefix: bool) -> None:
        """The client's own deletion has returned, so later records are for a later stream.

        Of anybody else's deletion, a producer cannot tell whether it came before a record or after it.
        """
        for key in self._queues if is_prefix else self._queues.keys() & {name}:
            queue = self._queues[key]
            if not queue.claim and queue.stream.startswith(name):
                queue.after_deletion = queue.after_deletion or []

    async def wait_for(self, records: set[QueuedRecord]) -> None:
        """Waits until those that are in `records` now are settled."""
        for record in list(records):
            while record in self.unsettled:
                await self._await_call(partial(self.unsettled.__contains__, record))

    async def _await_call(self, is_needed: Callable[[], bool]) -> None:
        self.check_loop()
        if is_needed():
            await self._call_finished.wait()

    def _settle(self, record: QueuedRecord, outcome: Outcome) -> None:
        self._granted_bytes += record.size + _RECORD_OVERHEAD_BYTES
        self.unsettled.discard(record)
        if not self.unsettled:
            self._busy.discard(self)
        record.on_settled(record, outcome)

    def _review(self, queue: StreamQueue) -> None:
        """Puts a queue in its owner's lane if it has something to send, and drops it if it is empty."""
        if queue.is_empty():
            key = queue if queue.claim else queue.stream
            if self._queues.get(key) is queue:
                del self._queues[key]
                if queue.after_deletion:
                    self._queue_anew(queue.stream, queue.after_deletion)
        elif not queue.is_in_lane and queue.has_something_to_send():
            queue.is_in_lane = True
            self._lanes.add(queue, self._router.owner_of(queue.stream))

    def _queue_anew(self, stream: str, records: list[tuple[QueuedRecord, FindRefusal]]) -> None:
        queue = self._queues[stream] = StreamQueue(stream, self._context)
        for record, find_refusal in records:
            if refusal := find_refusal(record):
                self._settle(record, refusal)
            else:
                queue.push(record)
        self._review(queue)

    def _wake_waiters(self) -> None:
        with suppress(RuntimeError):  # The waiters' loop is closed.
            self._call_finished.set()
        # An event belongs to the first loop that waits for it, and a later one may use the client.
        self._call_finished = asyncio.Event()

    def _spawn(self, work: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._reap)

    def _reap(self, task: asyncio.Task[None]) -> None:
        """Fails every record if a task has not run to its end, as when the event loop stops first."""
        cause = "it was not flushed" if task.cancelled() else task.exception()
        if task in self._tasks:
            self._tasks.remove(task)
            if cause is not None:
                self._fail_all(cause)

    def _fail_all(self, cause: object) -> None:
        """Ends all work, and begins afresh. So nothing depends on how far each task had got."""
        while self._tasks:
            with suppress(RuntimeError):  # The task's loop is closed.
                self._tasks.pop().cancel()
        self._calls_in_flight = 0
        self._lanes = Lanes(self._linger)
        error = FreshetError("unknown", f"the producer was interrupted: {cause!r}")
        while self._queues:
            queue = self._queues.popitem()[1]
            queue.is_in_lane = False
            queue.fail_all(error)
            for record, _ in queue.after_deletion or []:
                self._settle(record, error)
        self._is_lingering = False
        self._wake_waiters()

    def _fill_window_after(self, delay: float) -> None:
        async def linger() -> None:
            await asyncio.sleep(delay)
            self._is_lingering = False
            self._fill_window()

        if not self._is_lingering:
            self._is_lingering = True
            self._spawn(linger())

    def _fill_window(self) -> None:
        while self._calls_in_flight < self._window and (lanes := self._lanes.ready(self._window)):
            now = monotonic()
            calls_left = min(self._lanes.spare_calls(now), self._window - self._calls_in_flight)
            if calls_left < 1:
                return self._fill_window_after(_timing.SMALL_CALL_EVERY)
            call = _Call()
            self._fill_call(call, lanes[0], now)
            if not call.items:
                continue
            is_small = len(call.items) < _LARGE_CALL_ITEMS and call.size < _LARGE_CALL_BYTES
            for other in lanes[1:] if is_small and calls_left == 1 else []:
                if self._lanes.is_overdue(other, now):
                    self._fill_call(call, other, now)
            for items in self._with_look_ups_apart(call.items):
                if is_small and self._calls_in_flight >= _FREE_CALLS:
                    self._lanes.charge_small_call(len(call.items))
                self._calls_in_flight += 1
                lanes[0].calls_in_flight += 1
                self._spawn(self._send(lanes[0], items))

    def _with_look_ups_apart(self, items: list[_CallItem]) -> list[list[_CallItem]]:
        """A call is answered when all its items are, so beside an append a look-up awaits a commit."""
        look_ups = [it for it in items if it[1] is None]
        if 0 < len(look_ups) < len(items) and self._calls_in_flight + 2 <= self._window:
            return [look_ups, [it for it in items if it[1]]]
        return [items]

    def _fill_call(self, call: _Call, lane: Lane, now: float) -> None:
        """Takes an item from each of the lane's streams in turn, until the call is full."""
        lane.waits_since = now
        while lane.due and len(call.items) < CALL_ITEMS and call.size < CALL_BYTES:
            queue = lane.due.popleft()
            if queue.has_something_to_send():
                if append := queue.take_next():
                    item = Item(queue.stream, "idempotent", self._encode_append(queue, append))
                else:
                    item = look_up(queue.stream, self._context.creates)
                call.items.append((queue, append, item))
                call.size += len(item.json)
            queue.is_in_lane = queue.has_something_to_send()
            if queue.is_in_lane:
                lane.due.append(queue)

    def _encode_append(self, queue: StreamQueue, append: Append) -> str:
        values = [record.json for record in append.records]
        headers = [record.headers_json for record in append.records]
        return (
            f'{{"append":{{"stream":{quote(queue.stream)},'
            f'{join_records(values, headers, self.is_json)},"producer":{{'
            f'"id":"{queue.claim.id if queue.claim else self._id}",'
            f'"epoch":{queue.epoch},"seq":{append.counter}}},'
            f'"last_deletion":"{append.last_deletion}"'
            f"{self._creating_fields if queue.creates() else self._plain_fields}}}}}"
        )

    async def _send(self, lane: Lane, items: list[_CallItem]) -> None:
        sent_at = monotonic()
        await send_batch(self._cluster, [it[2] for it in items], lane.owner)
        self._calls_in_flight -= 1
        lane.calls_in_flight -= 1
        for queue, append, item in items:
            if append:
                queue.finish(append, item)
            else:
                queue.finish_look_up(item)
            self._review(queue)

        # The window follows the latency by additive increase and multiplicative decrease, like TCP's.
        was_slow = monotonic() - sent_at > self._slow_call
        window = self._window // 2 if was_slow else self._window + 1
        self._window = min(max(window, _MIN_WINDOW), self._max_window)
        self._fill_window()
        self._wake_waiters()
