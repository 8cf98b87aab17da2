"""One stream's unsettled records in a producer: what may be sent next, and what each result means.

A queue lasts only while it has records, and each gets a producer epoch above all before it. So
counters start at 0 every time, and a producer keeps nothing about a stream that is idle.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Literal

from ._batch import Attempts
from ._error import FreshetError, after_doubt, stream_deleted, stream_replaced

# The most appends in flight to a stream, which remembers the record numbers of this many.
_MAX_APPENDS = 32
# The size and the count of records at which an append is full.
_APPEND_BYTES = 256 << 10
_APPEND_RECORDS = 10_000

# A record's number, or its failure.
Outcome = int | FreshetError
OnSettled = Callable[["QueuedRecord", Outcome], None]


class RecordSequence:
    """The records of one `append_all`: for one stream, and none after one that has failed."""

    def __init__(self) -> None:
        self.failure: FreshetError | None = None
        self.last: QueuedRecord | None = None
        # The name's last deletion before that stream. The first record learns it from its queue.
        self.last_deletion: str | None = None


@dataclass(slots=True, eq=False)
class QueuedRecord:
    stream: str
    json: str
    """The record's value as JSON text, in ASCII."""
    headers_json: str
    """Its headers likewise, or nothing."""
    on_settled: OnSettled
    sequence: RecordSequence | None = None

    @property
    def continues_sequence(self) -> bool:
        """Whether the record's sequence has its stream already, so that it must create none."""
        return self.sequence is not None and self.sequence.last_deletion is not None

    @property
    def size(self) -> int:
        return len(self.json) + len(self.headers_json)


@dataclass(slots=True, eq=False)
class Append:
    """An append that has a counter. Its records never change, as the stream deduplicates by that."""

    counter: int
    records: list[QueuedRecord]
    state: Literal["due", "sent", "overtook", "stored"] | FreshetError = "due"
    """`overtook` means that it was refused for arriving before its predecessor. A failure takes
    effect only once it is the oldest, since an earlier append may yet succeed."""
    was_oldest: bool = False
    """Whether every earlier append had been acknowledged when this one was sent."""
    in_doubt: bool = False
    """Whether an attempt, in any call, may have stored it."""


class StreamQueue:
    def __init__(self, stream: str, epoch: int) -> None:
        self.stream = stream
        self.epoch = epoch
        # The name's last deletion at the opening. Appends carry it, so none reaches a later stream.
        self.last_deletion: str | None = None
        # The records that are not yet part of an append.
        self.records: list[QueuedRecord] = []
        # The appends from the oldest that is not settled.
        self._appends: list[Append] = []
        self._next_counter = 0
        # How far the stream's creation or look-up has got. No record is sent before that has told the
        # name's last deletion: a retry could put it in a later stream, or bring an erased one back.
        self._opening: Literal["due", "sent", "done"] = "due"

    @property
    def is_empty(self) -> bool:
        return not self.records and not self._appends

    @property
    def continues_sequence(self) -> bool:
        """Whether the first record does, which is the one that the opening is for."""
        return bool(self.records) and self.records[0].continues_sequence

    def push(self, record: QueuedRecord) -> list[tuple[QueuedRecord, Outcome]]:
        """Queues a record, or fails it if the opening has found a later stream than its sequence's."""
        if (sequence := record.sequence) and self._opening == "done":
            sequence.last_deletion = sequence.last_deletion or self.last_deletion
            if sequence.last_deletion != self.last_deletion:
                return [(record, stream_deleted())]
        self.records.append(record)
        return []

    def begin_opening(self) -> bool:
        """Whether the stream's creation or look-up is to be sent now. An empty queue must create none."""
        is_due = self._opening == "due" and not self.is_empty
        if is_due:
            self._opening = "sent"
        return is_due

    def finish_opening(self, attempts: Attempts) -> Iterator[tuple[QueuedRecord, Outcome]]:
        """Like `finish`, for the opening. A stream that exists with other settings will do."""
        result = attempts.last
        if not isinstance(result, FreshetError) or result.code == "exists":
            self._opening = "done"
            self.last_deletion = attempts.last_deletion
            for record in self.drain():
                yield from self.push(record)
        elif result.code in ("not_found", "gone") and self.continues_sequence:
            # The other records may yet create the stream.
            self._opening = "due"
            for record in self.drain():
                yield from [(record, result)] if record.continues_sequence else self.push(record)
        else:
            yield from self._fail_all(result, attempts.in_doubt)

    def next_append(self) -> Append | None:
        """The append that is to be sent now, if any may be."""
        if self._opening != "done":
            return None
        append = next((it for it in self._appends if it.state == "due"), None)
        append = append or self._join_records()
        if append:
            append.state = "sent"
            append.was_oldest = append is self._appends[0]
        return append

    def _join_records(self) -> Append | None:
        """Makes a new append of as many waiting records as fit. A larger record goes alone."""
        if not self.records or len(self._appends) >= _MAX_APPENDS:
            return None
        if any(it.state not in ("sent", "stored") for it in self._appends):
            return None
        count = 0
        size = 0
        for record in self.records:
            size += record.size
            if count > 0 and (size > _APPEND_BYTES or count == _APPEND_RECORDS):
                break
            count += 1
        self._appends.append(Append(self._next_counter, self.records[:count]))
        self._next_counter += 1
        del self.records[:count]
        return self._appends[-1]

    def finish(self, append: Append, attempts: Attempts) -> Iterator[tuple[QueuedRecord, Outcome]]:
        """Takes an append's result, and yields the records that it settles.

        Once the oldest append has failed, all later records fail with it.
        """
        if append not in self._appends:
            return
        append.in_doubt |= attempts.in_doubt
        result = attempts.last
        if isinstance(result, FreshetError):
            append.state = result
            if result.code in ("producer_gap", "epoch_starts_late"):
                # Only a later stream of the same name can have forgotten what was acknowledged.
                append.state = stream_replaced() if append.was_oldest else "overtook"
            elif result.code == "deleted_since":
                append.state = stream_deleted()
        elif result["first"] is None:
            append.state = FreshetError("unknown", "the record's number is lost")
        else:
            append.state = "stored"
            for seq, record in enumerate(append.records, result["first"]):
                yield record, seq
            append.records = []

        while self._appends and self._appends[0].state == "stored":
            del self._appends[0]
        oldest = self._appends[0].state if self._appends else None
        if oldest == "overtook":
            # Any behind one that is in flight could overtake again, and hold their call up for 2 s.
            for later in self._appends:
                if later.state == "sent":
                    break
                if later.state == "overtook":
                    later.state = "due"
        elif isinstance(oldest, FreshetError):
            yield from self._fail_all(oldest, self._appends[0].in_doubt)

    def _fail_all(self, error: FreshetError, in_doubt: bool) -> list[tuple[QueuedRecord, Outcome]]:
        failure = after_doubt(error) if in_doubt else error
        return [(record, failure) for record in self.drain()]

    def drain(self) -> list[QueuedRecord]:
        """Removes every record that is not settled."""
        records = [record for append in self._appends for record in append.records] + self.records
        self._appends = []
        self.records = []
        return records
