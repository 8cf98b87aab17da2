"""One stream's unsettled records in a producer: what may be sent next, and what each result means.

A queue lasts only while it has records, and each gets a producer epoch above all before it. So
counters start at 0 every time, and a producer needs nothing about a stream that is idle.

Every append names the last deletion of its stream's name, which is the queue's *opening*. So no copy
of it reaches a later stream, or brings an erased one back. The opening is looked up, or remembered.
A sequence that began before the queue was opened may have an earlier one, which its appends name.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Literal

from ._batch import Item
from ._error import FreshetError, TooLarge, after_doubt, stream_deleted, stream_replaced
from ._openings import Openings

# The most appends in flight to a stream, which remembers the record numbers of this many.
_MAX_APPENDS = 32
# The size and the count of records at which an append is full.
_APPEND_BYTES = 256 << 10
_APPEND_RECORDS = 10_000
# The most look-ups for one queue, whose name may be deleted again and again.
_MAX_LOOK_UPS = 2

# A record's number, or its failure.
Outcome = int | FreshetError
OnSettled = Callable[["QueuedRecord", Outcome], None]
# Tells why a record may no longer be queued, since one before it has failed.
FindRefusal = Callable[["QueuedRecord"], FreshetError | None]


class RecordSequence:
    """The records of one `append_all`: for one stream, and none after one that has failed."""

    def __init__(self) -> None:
        self.failure: FreshetError | None = None
        self.is_reported = False
        self.last: QueuedRecord | None = None
        # The opening of that stream, which it learns once its queue has stored a record there.
        self.last_deletion: str | None = None
        # What a look-up gave when it began, if it had to wait for its first record.
        self.last_deletion_at_start: str | None = None


@dataclass(slots=True, eq=False)
class QueuedRecord:
    stream: str
    json: str
    """The record's value as JSON text, in ASCII."""
    headers_json: str
    """Its headers likewise, or nothing."""
    size: int
    on_settled: OnSettled
    resolve: Callable[[Outcome], None] | None
    """Settles its future, if it has one."""
    sequence: RecordSequence | None = None


@dataclass(slots=True, eq=False)
class Append:
    """An append that has a counter. Its records never change, as the stream deduplicates by that."""

    counter: int
    last_deletion: str
    records: list[QueuedRecord]
    state: Literal["due", "sent", "overtook", "stored"] | FreshetError = "due"
    """`overtook` means that it was refused for arriving before its predecessor. A failure takes
    effect only once it is the oldest, since an earlier append may yet succeed."""
    was_oldest: bool = False
    """Whether every earlier append had been acknowledged when this one was sent."""
    in_doubt: bool = False
    """Whether an attempt, in any call, may have stored it."""


@dataclass(slots=True)
class QueueContext:
    """What the queues of one dispatcher share."""

    creates: bool
    """Whether the producer creates streams."""
    openings: Openings
    settle: OnSettled
    last_epoch: int = 0


@dataclass(frozen=True, slots=True)
class ClaimedOpening:
    """What the holder of a claim appends with. The server has assigned it, so it never changes."""

    id: str
    epoch: int
    last_deletion: str


class StreamQueue:
    __slots__ = (
        "_append_bytes",
        "_appends",
        "_context",
        "_look_ups",
        "_next_counter",
        "_opening",
        "_records",
        "after_deletion",
        "claim",
        "epoch",
        "is_in_lane",
        "last_deletion",
        "stream",
    )

    def __init__(
        self, stream: str, context: QueueContext, claim: ClaimedOpening | None = None
    ) -> None:
        self.stream = stream
        self.claim = claim
        # Whether the dispatcher has the queue in a lane.
        self.is_in_lane = False
        # Once the client has deleted the stream: the records since, which get a queue when this one
        # is empty, each with its producer's check.
        self.after_deletion: list[tuple[QueuedRecord, FindRefusal]] | None = None
        self._context = context
        # The records that are not yet part of an append.
        self._records: list[QueuedRecord] = []
        # The appends from the oldest that is not settled.
        self._appends: list[Append] = []
        self._next_counter = 0
        self._look_ups = 0
        # The size at which an append is full. It falls whenever one is refused as too large.
        self._append_bytes = _APPEND_BYTES
        # How far the opening has got. It is `confirmed` once an append with it is acknowledged.
        self._opening: Literal["due", "sent", "looked up", "remembered", "confirmed"]
        self.last_deletion: str | None
        if claim:
            self.epoch, self.last_deletion = claim.epoch, claim.last_deletion
            self._opening = "confirmed"
        else:
            self.epoch = context.last_epoch = context.last_epoch + 1
            self.last_deletion = context.openings.recall(stream)
            self._opening = "remembered" if self.last_deletion else "due"

    def is_empty(self) -> bool:
        return not self._records and not self._appends

    def creates(self) -> bool:
        """Whether an append that is sent now is to create the stream, if there is none."""
        return self._opening == "looked up" and self._context.creates

    def has_something_to_send(self) -> bool:
        if not self.last_deletion:
            return self._opening == "due" and bool(self._records)
        may_join = bool(self._records) and len(self._appends) < _MAX_APPENDS
        for append in self._appends:
            if append.state == "due":
                return True
            if append.state not in ("sent", "stored"):
                may_join = False
        return may_join

    def push(self, record: QueuedRecord) -> None:
        """Queues a record, or fails it if its sequence's stream has been deleted."""
        if (sequence := record.sequence) and self.last_deletion:
            if self._opening == "confirmed":
                sequence.last_deletion = sequence.last_deletion or self.last_deletion
            if _is_later(self.last_deletion, sequence.last_deletion):
                return self._context.settle(record, stream_deleted())
        self._records.append(record)

    def finish_look_up(self, item: Item) -> None:
        if isinstance(item.last, FreshetError):
            return self.fail_all(item.last)
        self._opening = "looked up"
        self.last_deletion = item.last["last_deletion"]
        for record in self._drain():
            self.push(record)

    def take_next(self) -> Append | None:
        """For a queue that has something to send: the append, or `None` for the look-up."""
        if self._opening == "due":
            self._opening = "sent"
            self._look_ups += 1
            return None
        for append in self._appends:
            if append.state == "due":
                break
        else:
            append = self._join_records()
        append.state = "sent"
        append.was_oldest = append is self._appends[0]
        return append

    def _join_records(self) -> Append:
        """Makes a new append of as many waiting records as fit. A larger record goes alone."""
        count = 0
        size = 0
        last_deletion = self.last_deletion
        assert last_deletion
        for record in self._records:
            size += record.size
            if count > 0 and (size > self._append_bytes or count == _APPEND_RECORDS):
                break
            count += 1
            at_start = record.sequence.last_deletion_at_start if record.sequence else None
            if at_start and _is_later(last_deletion, at_start):
                last_deletion = at_start
        append = Append(self._next_counter, last_deletion, self._records[:count])
        self._appends.append(append)
        self._next_counter += 1
        del self._records[:count]
        return append

    def finish(self, append: Append, item: Item) -> None:
        """Takes an append's result. Once the oldest has failed, all later records fail with it."""
        appends = self._appends
        if append not in appends:
            return
        append.in_doubt |= item.in_doubt
        result = item.last
        if isinstance(result, FreshetError):
            append.state = result
            if result.code in ("producer_gap", "epoch_starts_late"):
                # Only a later stream of the same name can have forgotten what was acknowledged.
                append.state = stream_replaced() if append.was_oldest else "overtook"
        elif result["first"] is None:
            append.state = FreshetError("unknown", "the record's number is lost")
        else:
            if self._opening != "confirmed":
                self._confirm_opening()
            append.state = "stored"
            records, append.records = append.records, []
            for seq, record in enumerate(records, result["first"]):
                self._context.settle(record, seq)

        while appends and appends[0].state == "stored":
            del appends[0]
        oldest = appends[0].state if appends else None
        if oldest == "overtook":
            # Any behind one that is in flight could overtake again, and hold their call up for 2 s.
            for later in appends:
                if later.state == "sent":
                    break
                if later.state == "overtook":
                    later.state = "due"
        elif isinstance(oldest, FreshetError):
            self._context.openings.forget(self.stream)
            is_outdated = oldest.code == "deleted_since"
            error = stream_deleted() if is_outdated else oldest
            if appends[0].in_doubt:
                self.fail_all(after_doubt(error))
            elif isinstance(oldest, TooLarge) and len(appends[0].records) > 1 and not self.claim:
                self._append_bytes = sum(record.size for record in appends[0].records) // 2
                self._begin_epoch()
            elif is_outdated and appends[0].last_deletion != self.last_deletion:
                self._drop_sequences(appends[0].last_deletion)
            elif self._may_open_again(error):
                self._open_again()
            else:
                self.fail_all(error)

    def _confirm_opening(self) -> None:
        assert self.last_deletion
        if self._opening == "looked up":
            self._context.openings.remember(self.stream, self.last_deletion)
        self._opening = "confirmed"
        for record in self._unsettled():
            if record.sequence and not record.sequence.last_deletion:
                record.sequence.last_deletion = self.last_deletion

    def _may_open_again(self, refusal: FreshetError) -> bool:
        """Whether the opening was out of date before any record could have been stored with it.

        The oldest append is then the first of its epoch, without which a stream stores no later one.
        """
        may_be_outdated = self._opening == "remembered" or self.creates()
        return may_be_outdated and refusal.code == "not_found" and self._look_ups < _MAX_LOOK_UPS

    def _drop_sequences(self, outdated: str) -> None:
        """Fails the sequences that began with this look-up, and sends the other records again."""
        self._begin_epoch()
        for record in self._drain():
            if record.sequence and record.sequence.last_deletion_at_start == outdated:
                record.sequence.last_deletion = outdated
            self.push(record)

    def _begin_epoch(self) -> None:
        """Starts afresh under a new epoch, in which the stream refuses the appends in flight."""
        self._records = self._drain()
        self.epoch = self._context.last_epoch = self._context.last_epoch + 1
        self._next_counter = 0

    def _open_again(self) -> None:
        self._begin_epoch()
        self.last_deletion = None
        self._opening = "due"

    def fail_all(self, error: FreshetError) -> None:
        for record in self._drain():
            self._context.settle(record, error)

    def _unsettled(self) -> Iterator[QueuedRecord]:
        for append in self._appends:
            yield from append.records
        yield from self._records

    def _drain(self) -> list[QueuedRecord]:
        """Removes every record that is not settled."""
        records = list(self._unsettled())
        self._appends = []
        self._records = []
        return records


def _is_later(time: str, other: str | None) -> bool:
    """Compares two logical times, which are an epoch and a batch's number with a dot between."""
    if other is None or time == other:
        return False
    return list(map(int, time.split("."))) > list(map(int, other.split(".")))
