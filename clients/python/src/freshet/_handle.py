"""What a producer keeps for itself: which of its records are unsettled, and which have failed."""

import asyncio
from collections.abc import Callable
from functools import lru_cache
from typing import Any, Unpack

from ._batch import last_deletion_of
from ._cluster import Cluster
from ._dispatcher import Dispatcher, ProducerOptions
from ._early_creation import create_early
from ._error import FreshetError
from ._records import Headers, check_name, encode_record
from ._stream_queue import Outcome, QueuedRecord, RecordSequence, StreamQueue

# How many sets of options a client keeps a dispatcher for. Each may have its own `expires_at`.
_KEPT_DISPATCHERS = 16
# A producer that has failed in this many streams halts in all, which bounds its memory.
_MAX_HALTED_STREAMS = 100_000
# For how many producers the unreported failures are kept apart. Many end without a flush.
_MAX_UNREPORTED = 10_000


def _worse(kept: FreshetError | None, error: FreshetError) -> FreshetError:
    """The one error that stands for two: the first, unless the later record may be stored."""
    return error if kept is None or (error.code == "unknown" and kept.code != "unknown") else kept


class SharedProducerState:
    """What a client's producers have in common, in one process."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self._busy: set[Dispatcher] = set()
        # For each producer or sequence, the failures that nobody was told of. Closing raises them.
        self.unreported: dict[object, FreshetError] = {}

        @lru_cache(_KEPT_DISPATCHERS)
        def dispatcher_for(_thread: int, /, **options: Unpack[ProducerOptions]) -> Dispatcher:
            return Dispatcher(cluster, options, self._busy)

        self._kept_dispatcher = dispatcher_for

    def dispatcher_for(self, thread: int, options: ProducerOptions) -> Dispatcher:
        """The dispatcher that a thread's producers share. An earlier job's loop may have kept that."""
        if self._kept_dispatcher(thread, **options).is_stranded():
            self._kept_dispatcher.cache_clear()
        return self._kept_dispatcher(thread, **options)

    def note_unreported(self, producer: object, error: FreshetError) -> None:
        if len(self.unreported) >= _MAX_UNREPORTED and producer not in self.unreported:
            producer = None
        self.unreported[producer] = _worse(self.unreported.get(producer), error)

    def note_deletion(self, name: str, is_prefix: bool = False) -> None:
        # To the producers of another loop, it is like another client's deletion.
        for dispatcher in list(self._busy):
            if dispatcher.loop is asyncio.get_running_loop():
                dispatcher.note_deletion(name, is_prefix)

    async def flush(self) -> None:
        """Waits for every producer's records, for the client's closing."""
        for dispatcher in list(self._busy):
            await dispatcher.wait_for(dispatcher.unsettled)
        failure = None
        for error in list(self.unreported.values()):
            failure = _worse(failure, error)
        self.unreported.clear()
        if failure:
            raise failure


class ProducerHandle:
    """`encode`, `is_empty_piece` and the `report` methods are for the caller's thread.

    All else runs on the event loop. A failure counts as reported only once it is raised to the caller,
    whom a signal's handler or a cancellation may take away while it waits.
    """

    def __init__(self, shared: SharedProducerState, options: ProducerOptions, thread: int) -> None:
        self.dispatcher = shared.dispatcher_for(thread, options)
        # For the holder of a claim: the queue that takes all of its records.
        self.claimed: StreamQueue | None = None
        self._shared = shared
        self._options = options
        self._early_creations: dict[RecordSequence, asyncio.Task[None]] = {}
        self._key = object()
        # The keys under which the shared state has this producer's failures.
        self._unreported: set[object] = set()
        self._unsettled: set[QueuedRecord] = set()
        # The first failure in each stream that has had one.
        self._halted: dict[str, FreshetError] = {}
        self._failure: FreshetError | None = None

    def encode(
        self,
        stream: str,
        value: Any,
        headers: Headers | None,
        resolve: Callable[[Outcome], None] | None = None,
    ) -> QueuedRecord:
        """Makes a record, or raises. `resolve` settles its future, if it has one."""
        check_name(stream)
        text, headers_text = encode_record(value, self.dispatcher.is_json, headers)
        size = len(text) + len(headers_text)
        return QueuedRecord(stream, text, headers_text, size, self._on_settled, resolve)

    def is_empty_piece(self, value: Any) -> bool:
        """Whether a sequence leaves the value out, as no record can hold it. Models yield such."""
        is_text = not self.dispatcher.is_json and isinstance(value, str | bytes | bytearray)
        return is_text and not value

    def enqueue(self, record: QueuedRecord, sequence: RecordSequence | None = None) -> None:
        """Queues a record that has its share of the buffer, unless one before it has failed."""
        if sequence:
            record.sequence = sequence
            sequence.last = record
        if self._failure and (refusal := self._refusal(record)):
            self.dispatcher.refuse(record, refusal)
        else:
            self._unsettled.add(record)
            self.dispatcher.enqueue(record, self.claimed, self._refusal)

    async def look_up(self, stream: str, sequence: RecordSequence) -> None:
        """Makes a deletion end a sequence even while its first value is awaited, until `end_wait`."""
        if self.claimed:
            return
        cluster = self._shared.cluster
        try:
            found = sequence.last_deletion_at_start = await last_deletion_of(cluster, stream)
        except FreshetError as error:
            if sequence.last is None:
                self._note_failure(stream, sequence, error)
            return
        if self._options.get("create"):
            work = create_early(cluster, stream, self._options, found, lambda: not sequence.last)
            self._early_creations[sequence] = asyncio.create_task(work)

    def end_wait(self, sequence: RecordSequence) -> None:
        if creation := self._early_creations.pop(sequence, None):
            creation.cancel()

    async def finish(self, sequence: RecordSequence) -> None:
        """Waits for the last record of a sequence. It can be stored only if all the others are."""
        if sequence.last:
            await self.dispatcher.wait_for({sequence.last})

    def report_sequence(self, sequence: RecordSequence) -> None:
        """Raises the sequence's failure, if it has one."""
        if sequence.failure:
            sequence.is_reported = True
            self._unreported.discard(sequence)
            self._shared.unreported.pop(sequence, None)
            raise sequence.failure

    async def settle(self) -> None:
        """Waits for the records so far."""
        await self.dispatcher.wait_for(self._unsettled)

    def report_all(self) -> None:
        """Raises if any record has ever failed."""
        if self._failure:
            for key in list(self._unreported):
                self._unreported.discard(key)
                self._shared.unreported.pop(key, None)
            # Each raising would add to the traceback.
            raise self._failure.with_traceback(None)

    def _refusal(self, record: QueuedRecord) -> FreshetError | None:
        if record.sequence and record.sequence.failure:
            return record.sequence.failure
        stream = record.stream
        has_room = len(self._halted) < _MAX_HALTED_STREAMS
        cause = self._halted.get(stream) if has_room else self._failure
        if cause is None:
            return None
        advice = f"see what {stream} holds, and go on with a new producer"
        return FreshetError("halted", f"an earlier record has failed ({cause}); {advice}")

    def _on_settled(self, record: QueuedRecord, outcome: Outcome) -> None:
        self._unsettled.discard(record)
        if isinstance(outcome, FreshetError):
            self._note_failure(record.stream, record.sequence, outcome)
        if record.resolve:
            record.resolve(outcome)

    def _note_failure(
        self, stream: str, sequence: RecordSequence | None, error: FreshetError
    ) -> None:
        self._failure = _worse(self._failure, error)
        if sequence:
            sequence.failure = sequence.failure or error
        if not (sequence and sequence.is_reported):
            self._unreported.add(sequence or self._key)
            self._shared.note_unreported(sequence or self._key, error)
        # A sequence whose stream has been deleted leaves no gap in a later stream of the name.
        has_stream = sequence and sequence.last_deletion
        is_deleted = has_stream and error.code in ("not_found", "gone")
        if not is_deleted and len(self._halted) < _MAX_HALTED_STREAMS:
            self._halted.setdefault(stream, error)
